# Building frames inside the cache

## Problem

Collectors took 24 to 29 ns per packet in `reference`, although the [frame builder](frame-builder.md)
took 11 ns by itself on Zen 5. The aim was half. In the running system, the 2 MiB table, the radix pass
and the generator's output waited for memory, and Zen 3 ran Crypto-PAn with 128-bit AES.

The virtual machines have no performance counters, so the costs came from small probes on Zen 5:

| Operation | ns |
|---|---|
| Random update in 512 KiB, 4 MiB and 16 MiB | 0.6 to 0.9, 1.1 to 6, 11 to 15 |
| Sequential cache line from L2, and from memory | 0.5, 4 to 9 |
| One 512-bit AES round or minimum | 0.18 to 0.28 |
| Gather or scatter, per element; scalar code is as fast | 0.4 to 0.9 |

From these, a backbone packet needs about 5 ns on an idle core: 1.7 for layer 0 (measured in isolation),
1.0 for AES, and an estimated 2.3 for the digest, sorting and encoding. On a busy machine even loops that
stay in L1 ran about 1.5 times slower, probably because two virtual processors share a core.

Separate runs differed by up to 2×. The reliable method was a temporary build that chose a variant at
random for each frame inside `reference`, and reported the median CPU time of about 300 frames per
variant. Figures marked * come from such runs, and cover only the builder. Times are ns per packet.

## Design

Layer 0 has 2^14 slots (256 KiB), and evicts into 256 buckets by source prefix. Crypto-PAn maps a prefix
to a prefix, so each bucket is deduplicated by hashing, anonymized and sorted by itself. A scanner's
bucket is divided once more. A collector counts each batch when it is submitted, so raw headers are
never written to memory and read back.

## Layer 0

| Slots | 2^13 | **2^14** | 2^15 | 2^16 | 2^17 |
|---|---|---|---|---|---|
| Headers stored until the frame ends, 300 million packets/s* | | 17.6 | 18.6 | 20.2 | 21.7 |
| Headers counted on submission, 250 million packets/s* | 16.7 | 16.0 | 15.9 | | |

On one thread, 2^15 to 2^17 slots were equally fast and 2^14 was slower. That is why the first design
chose 2^17.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch each slot one step ahead* | 17.5 | 16.5 | Yes |
| Also read the whole table after a pause* | 16.5 | 16.0 | Yes |
| 64 instead of 256 buckets* | 15.9 | 16.0 | No |
| Non-temporal stores to 64 or 256 buckets* | 15.9 | 16.2, 16.4 | No |
| Buffer 1,200 evictions before dividing them (layer 0 only, one thread) | 6.6 | 6.2 | Yes |
| 16-bit slots for deduplication (later stages only, one thread; within the noise) | 9.3 | 8.6 | Yes |
| Four loads before their compressing stores (that loop only) | 0.37 | 0.24 | Yes |
| Scalar updates of 16-byte or 8-byte slots (that loop only) | 1.2 | 1.6, 1.4 | No |
| Count on submission, in reused buffers (whole collector, two runs) | 22.6 | 22.4 | Yes |

Counting on submission was expected to save 3 ns. The table is cold after each pause, which took the
gain back; the second figure includes variants without the first two rows. It stays because a backbone
collector then buffers 5 instead of 9 bytes per packet.

## Crypto-PAn

| Eight AES calls, ns per address, interleaved in one process | 512 bits | 256 bits | 128 bits |
|---|---|---|---|
| Ten rounds per call | 4.4 | | 17.8 |
| **Four calls share the last two rounds** | **3.7** | **8.9** | |
| The same, with all rounds unrolled | 4.4 | 8.7 | |
| The same, with 12 or 16 states and a separate loop for the last rounds | 4.3 | 8.6 | 17.1 |

On Zen 3, which has 256-bit VAES, a random address now takes 11 to 12 ns instead of 18 to 20, including
the lookup in the 24-bit table. That table saves 7 to 10 ns per address with 512-bit VAES, and 23 to 25 with
256 bits. Vectorizing its construction cut that from 42 to 18 ms.

A cache of pseudonyms skips repeated sources and destinations, and answers 51% of backbone addresses.
With 512-bit VAES it gains nothing: 15.9* without it, and with 2^12, 2^13 or 2^14 slots. A lookup in L2
costs a third of the AES calls, and the addresses that miss are those whose table entry is cold. It stays
for the narrower kernels, whose AES costs 2 to 5 times as much; that gain is an estimate. It is bypassed
while it misses more than 80%.

## Sorting

In profiles of the running system, sorting fell from 14.3% to 6.5% of the collector. Dividing, reading
and deduplicating the buckets took more than that back, so on Zen 5 the buckets pay only through the
smaller table. The sorting network compares 64-bit words as doubles, because AVX2 has no 64-bit integer
minimum; that was not measured by itself.

## Memory and compiler

Allocating the buckets as one mostly unused array of 17 MiB caused 3 to 6 ns of page faults in short
runs. They now grow in slabs of 256 KiB. jemalloc already requests huge pages.

Three builds shared one processor, three times. `-O2` took 14.1 to 16.0, `-O3` 14.2 to 16.1 and ThinLTO
13.9 to 15.4. The time is in leaf loops, so the build stays at `-O2`.

## Result

Zen 3, idle, three alternating runs of `a7ac32d` and `5b5c960`:

| | Before | After |
|---|---|---|
| Collectors in 15 s of `reference --rate 190M` | 27.8, 29.5, 27.6 | 20.5, 22.4, 20.8 |
| Of that, the generator | 4.6, 4.8, 4.6 | 3.8, 4.0, 3.9 |
| Frame validation, with a table for AVX2's missing expand instruction | 1.8, 1.9, 1.8 | 1.5, 1.6, 1.5 |
| `block_benchmark`, backbone | 15.1, 16.0, 15.2 | 10.6, 10.6, 10.1 |
| churn | 41, 43, 41 | 31, 33, 28 |
| scan | 71, 76, 77 | 50, 56, 48 |
| flood | 73, 81, 75 | 49, 54, 47 |

On Zen 5 at 250 million packets/s, collectors went from 29.0 and 26.2 to 21.2 and 22.2. An earlier run
of the old code took 24.0.

That is a quarter, not a half. No stage dominates any more. Of 22 ns on Zen 5, the generator takes 3.4,
reading and counting headers 3.8, the buckets 3.0, deduplication 1.5, Crypto-PAn 2.9, sorting and summing
1.9, encoding 1.8, and the kernel, the allocator and copies the rest.
