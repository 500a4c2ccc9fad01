# The cost of parts on one machine

## Problem

The aim was `reference` at 450 million packets/s and 0.7 of release 0.1.0's CPU time, with no other shape 20% worse.
Neither number was reached. At 320 million for 32 s on an idle AVX2 machine, `7e7efca` took 58, 58 and 57 ns per packet
against 74, 58 and 56. Parts removed 5 ns of splits and deliveries, but added 2 ns in collectors, 1 in validation and
2 in queries. Apart from the generator, no symbol had more than 3.5 ns. The final figures are in [performance-898e20f.md](performance-898e20f.md).

## Windows with both kinds of frames

Feeds of 1.5 million packets/s took 173, 181 and 180 ns against 164, 143 and 133, with 6.1 instead of 2.7 GB. The
first guess was that splitting does not pay at that size. In fact the frame that ends a window was below the
threshold and stayed whole, so owners could not read the window from their own parts.

| `reference --rate 24M`, one run each | ns per packet | GB |
|---|---|---|
| Idle machine: threshold of 256 KiB; 768 KiB; no splitting | 173; 139; 138 | 6.0; 3.5; 3.6 |
| Busy machine: 256 KiB; 32 KiB; no splitting | 155; 123; 118 | 5.0; 2.6; 3.2 |
| Busy machine: 256 KiB; **also splitting the four frames after a large one** | 156; 133 | 4.9; 2.8 |

A threshold of 768 KiB was rejected: it moves the mixture to faster feeds, and the fault tests' traffic would no longer
be split. With the chosen rule, the idle machine took 154 ns against 0.1.0's 138.

## Frame size

`reference --rate 430M` for 34 s without checks, one run each. Runs vary by about 2 ns, so the gain is not established.

| Variant | ns per packet | Acknowledgement p50, p99, ms | Timing conditions |
|---|---|---|---|
| End at 2^20 if nothing is outstanding | 61, 53 | 126, 3,405; 112, 219 | Missed, met |
| The same with later hedging (below) | 54 | 113, 1,887 | Missed |
| Later hedging, and no early end within 125 ms | 50 | 100, 215 | Met |
| The same with frames of 2^22 | 51 | 191, 329 | Met |

Chosen: a frame ends at 2^20 only once it is 62 ms old. That halves the messages of a fast feed and reverses a part of
[acknowledgement-gap.md](acknowledgement-gap.md).

## Merges

A frame ends a few thousand packets after a window boundary, and merging that remainder cost as much per link as any
merge. These are ns per input link in a microbenchmark on a busy Zen 5.

| Size ratio | 1 | 17 | 32 | 256 |
|---|---|---|---|---|
| Merge network: AVX2, AVX-512 | 1.8, 1.0 | 1.8, 1.0 | 1.8, 1.0 | 1.8, 1.0 |
| Copying runs between insertions (chosen from a ratio of 20) | | 1.2, 1.2 | 0.46, 0.54 | 0.27, 0.28 |

A transposed AVX2 network and alternating between two halves of a batch both gained nothing.

## Overload: not solved

At 420 million for 22 s, six of eight runs missed the timing conditions. They took 56 to 65 ns: defaults twice, no early
end, the same with paired blocks, thread caches of 1 MiB and eight arenas. One I/O thread (52 ns) and frames of
2^22 (51 ns) met them. The disk was not recorded there; in later runs that recorded it, failures mostly coincided with a
fully busy disk or with etcd's warnings of one. So those runs do not rank the variants.

`join_parts` appeared in one profile, and overloaded runs wrote up to 1.7 instead of 1.45 bytes per packet. The
hypothesis is that late writes suspend several of the six nodes, which narrows the groups and then makes frames whole.
Hedging only after twice the median of the nodes' recent peak latencies was built, but its run also failed at a stall,
and it would delay the reaction to a slow node after every stall. It was not landed.

## 400 nodes

With 192 MiB each they took 938 against 612 ns. A profile of 100 nodes showed page faults and unmapping, which
`cea6bb3` accepted to keep the smallest nodes within their limit. That was not the whole cause: with 384 MiB they took 748
against 604 ns, although four of five uncached queries were cheaper. The peak evaluations are the next suspect.

## The size of split frames

Bytes per packet for 2^20 generated packets, parity included, from `block_benchmark --benchmark_filter=time_split_frame`:

| Data + parity parts | `backbone` | `churn` | `scan` |
|---|---|---|---|
| Unsplit, one copy | 0.70 | 2.29 | 4.67 |
| 6 + 2 | 1.06 | 3.72 | 6.33 |
| 32 + 8 | 1.11 | 3.88 | 5.88 |
| 400 + 100 | 1.38 | 4.45 | 6.27 |
