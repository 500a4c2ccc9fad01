# Synthetic traffic and its oracle

## Problem

The benchmark needs realistic traffic at up to 2 billion packets/s for at most 5 ns per packet, and
an oracle that can recompute any window afterward. Storing the traffic is impossible (18 GB/s), and
replaying a stateful flow table from the start of a run would cost as much as the run.

## Decision: a stateless flow model

Each header is a hash function of its sequence number. A packet picks one of 16 flow classes and a
slot; the slot's current flow is `(time + phase) >> lifetime`; the flow's hash picks Zipf ranks.
A stateful table was not built, because it cannot seek.

Invalid headers have a closed-form cumulative count (expected value plus bounded jitter), so sequence
numbers and valid offsets convert in O(1). That lets the driver check the sequence ranges of every
answer, not only the sampled ones. The price is that invalid headers are more regular than Poisson.

### Fitting

| Attempt | Links per packet at 17, 20, 23, 27 | Links per source | Note |
|---|---|---|---|
| Target | 0.25, 0.15, 0.09, 0.06 | 2 to 4 | |
| Classes derived on paper | 0.260, 0.155, 0.083, 0.051 | 2.02 to 3.28 | Level 27 is 15% low; the slope over source ranks 10 to 1,000 is only 0.95 |
| Steeper heavy classes, more slots in one light class | 0.249, 0.159, 0.099, 0.061 | 2.00 to 3.35 | No margin in links per source |
| Zipf truncated at 2^28 ranks, not 2^30 (kept) | 0.248, 0.156, 0.093, 0.064 | 2.06 to 3.57 | Slope 1.07 over ranks 3 to 10,000 from level 20 up, 0.99 at level 17 |

Independent Zipf sources and destinations collide on popular pairs. If all feeds shared their
sources, every such pair would occur in every feed. So sources belong to one feed, except in 11% of
the slots; 8 to 10% of a feed's links then occur in another of 16 feeds. In `churn` that share is 2%.

### Speed (one AVX-512 core, output in cache)

| Version | ns per packet |
|---|---|
| One loop over the whole computation | 3.9 |
| One short loop per step over 1,024 headers | 1.8 to 2.2 |

I expected 1.3 ns from the instruction count; the single loop was limited by its dependency chain of
ten hashes. In a benchmark run on a saturated machine the generator measured 4.2 to 5.7 ns, including
page faults on new batch buffers (a fifth of the thread's samples).

### A mistake

The first `scan` profile drew every destination from the scanner's permutation, so all 134 million
destinations of a window tied at fan-in 1. Random pairs now have independent destinations.

## The oracle

It counts links in hash tables per 2^20 packets, regroups them by link hash, and regroups the
address totals by address hash. Grouping links by source would put a scanner's 54 million links on
one thread. If the estimate exceeds the memory limit, it regenerates the traffic once per share of
the sources and once per share of the destinations.

| Level-27 cut | Threads | Memory limit | Wall | CPU |
|---|---|---|---|---|
| 16 `backbone` feeds, 126 million links | 32 | 32 GiB | 6.0 s | 172 s |
| 1 `scan` feed, 134 million links | 8 | 8 GiB | 13.9 s | 105 s |
| 64 feeds with one `scan`, 615 million links, busy machine | 8 | 16 GiB (9.7 GiB used) | 207 s | 1,334 s |

## Inside the benchmark

The generator cost 4.7 to 6.9 ns per packet inside `reference`, against its limit of 5 ns. Its thread
spent nearly as long packing 9-byte records as in the vector kernel, waiting for the output's cache
lines. Neither change below alters a header.

| Change, on Zen 5 | Before | After |
|---|---|---|
| Vector packing, with the output prefetched during the kernel's loops: one thread, AVX-512 | 3.2 to 3.4 | 2.1 to 2.2 |
| The same with AVX2 | 4.9 to 5.2 | 3.2 to 3.5 |
| The same inside `reference` at 250 million packets/s | 5.1 | 3.8 |
| One reused buffer of 8,192 headers, inside `reference` | 3.8 | 3.4 |

Cheaper hash functions would remove about 15% of the instructions. They were not tried, because they
would change the traffic.

## Attacks

A feed's profile changes at a sequence number, so every header is still a pure function and the oracle needs no
record of the run. The first version drew the attacked feeds at random. With four feeds per collector machine, one run
put the scan and the flood on the same machine, which then had to send 500 MB/s where it could send 370.
That measured the test's machines, so the attacked feeds are now consecutive. An exchange that collects several
attacked links on one machine has that limit too.

The generator was left as it is. It takes 2.5 of 60 ns per packet on separate machines, and I estimate that cheaper
hashes would save 0.6 at most, while changing the traffic that 0.1.0 was measured with.
