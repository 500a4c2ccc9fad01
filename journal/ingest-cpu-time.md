# The CPU time from a header to a layer

## Problem

Collectors take 13 ns per packet against a limit of 5, and the nodes' event loops and system time 6 to 17 against 2.3. **Both aims were missed: the changes below speed up single kernels, but no gain of the whole job was measurable.**
This entry has the profiles, and the options with their numbers, most of which failed.

Unless stated, the machine was four cores of a shared Zen 5, at load averages of 30 to 110 and without performance counters. One binary varies by 2×. In a *pair*, two builds ran at once on one core.
*Side by side* means two TLS clusters with one seed on the same cores, which repeats within 5 to 10%. Smaller effects were judged by shares of a profile.

## Did the fixes since 0.4.0 cost time?

Not measurably. `reference --feeds 3 --rate 50M` for 20 s, alternating, took 49.5, 53.1 and 47.2 ns per packet with 0.4.0, and 50.1, 50.1 and 53.2 with `a6e463ef`.

## Profiles of `a6e463ef`

`reference --rate 300M` for 45 s on 32 Zen 3 cores took 73 ns per packet:

| Share | What |
|---|---|
| 15% | The first touch of 33 GB: 22 GB of layers, and up to 5 of cached parts. In a smaller run, jemalloc's resident size was within 7% of its allocated size, so only keeping less would help. |
| 5% | The generator |
| 3% | AES |
| 13% | The event loops, half of it in the kernel |
| Under 2% each | Every other function of the collectors and of validation |

With 20 nodes and TLS, the loops' time is the kernel's for 30%, our code's for 15%, OpenSSL's for 13%, Asio's for 11%, the C library's for 9% and jemalloc's for 8%. No function of ours has 1%, as in [wakeups.md](wakeups.md).
Of the wakeups in a cluster of 10 nodes, 33% came from sockets, 19% were to and from workers, 17% between loops and 8% to and from disk threads.

## Kept

### Crypto-PAn needs one AES call per bit that differs from the pad

Flip bit i encrypts the pad, with its first i bits replaced by the address's. If bit i of the address equals the pad's, flip bit i + 1 has the same input. So half of the calls were repeats, and half of the prefix table's tree too.
The table now holds 25 instead of 24 flip bits in the same 4 MiB. The other seven take 3.5 calls on average, instead of 8. Vectors list the distinct inputs, and distribute the results.

| Pairs | Before | After |
|---|---|---|
| ns per random address: 512-bit VAES, 256-bit VAES, AES-NI, OpenSSL | 5.4, 10.0, 18.2, 31.4 | 4.1, 5.8, 8.7, 17.4 |
| Encoding a `scan` frame, ns per packet | 30.0, 27.7 | 27.2, 25.7 |
| `churn` | 22.6 | 21.7 |
| `backbone` | 7.66 | 7.61 |

The first row overstates the narrower kernels' gain, because their listing ran with AVX-512 here. With 512 bits, the table's cache misses now take as long as AES.
Prefetching all entries while listing, or twice as fast between the rounds, was up to 14% slower.

The time of a batch now depends on how many of its address bits equal the pad's. That reveals nothing new: two adjacent flip bits are equal wherever they do, so known pseudonyms already show the pad's bits.

### The hint for L2 does not prefetch reliably on Zen 5

That table's lookups took four times as long after `prefetcht1` as after `prefetcht0`. So I replaced the opcode throughout a copy of the program, and ran both side by side four times.
These are the ratios of each function's samples. Functions without a prefetch show each run's bias.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| No prefetch: `add_to_histogram_kernel`; `move_counts` | 1.10; 1.21 | 0.94; 0.93 | 0.91; 0.96 | 1.14; 0.99 |
| `copy_links_through`, which reads layers | 0.96 | 0.72 | 0.66 | 0.94 |
| `look_up_references` | 0.99 | 0.84 | 0.68 | 0.83 |
| `load_resident_keys` | 1.23 | 1.00 | 1.07 | 0.96 |
| All user code of workers and generators | 1.16 | 0.93 | 0.92 | 1.05 |

Reading layers gains about a fifth, which is 2% of the workers' time and invisible in their total. In `time_feed`, eight pairs encoded `backbone` and `scan` 2 to 6% faster, and three encoded `churn` from 2% faster to 4% slower. Intel processors were not measured.

### Lengths and ports of a capture

`decode_plain_packets` returned them through the stack, and reloaded them with one wide load. On a pcap of 16 million packets, three pairs took 13.4, 10.8 and 12.0 ns per packet before, and 8.6, 6.5 and 7.6 after.
The parser's `emplace_back` stored its arguments on the stack: 5.0, 4.0 and 4.4 ns became 4.5, 3.8 and 3.7. The reading thread takes 49 to 63 ns with ports, of which the volume takes 15 to 21.

My first version gained on a capture with constant ports, and took 19 instead of 12 ns with the generator's, because the compiler branched on each port's class.

### One TLS input buffer per thread

A connection resized its own buffer after every read, and kept up to 256 KiB while idle. It now has 2 KiB. Side by side, jemalloc's share of the loops fell from 8.6 and 8.2% to 7.5 and 7.6%, and their total did not change measurably.
In `rpc_benchmark`, a single call of 30 KiB takes 1 to 10% longer, for its second `recv`. So the gain is memory, not time.

A request's token is hashed without OpenSSL's lookup by name and without `fmt`. Authentication had 0.8% of the general loops' time; the change was not timed.

### All of them together

`a6e463ef` with and without only these changes, on `reference` with 2 or 3 feeds, in ns per packet:

| | Before | After |
|---|---|---|
| Alternating, five seeds: all processes | 54.5, 53.6, 48.9, 47.4, 45.7 | 57.3, 51.3, 55.6, 47.8, 54.9 |
| Of that, collectors | 12.7, 12.7, 12.7, 12.0, 12.2 | 13.2, 12.1, 12.7, 11.6, 12.1 |
| Of that, the nodes' system time | 13.9, 11.9, 9.4, 9.9, 5.4 | 17.0, 13.7, 15.7, 10.2, 14.7 |
| At the same time, four seeds: user code without the generator | 44.1, 43.9, 40.3, 43.6 | 45.1, 39.9, 40.7, 43.9 |
| The same runs: clearing pages | 4.2, 11.2, 6.1, 3.2 | 5.5, 10.9, 8.1, 2.8 |

**The new build had more system time in all five alternating pairs, and in six further ones. I found no cause.** The difference was the time to clear a page, which depends on whether the host still has it.
Both builds had equally many faults, the new one 0 to 17% more huge pages, and the difference already showed in the main threads, which only start the processes. One build's own runs ranged from 3.5 to 13.2 ns, and runs at the same time differed little.
So it may be chance, but a quiet machine should repeat this comparison. None was free.

## Not kept

| Option | Measurement |
|---|---|
| jemalloc's `tcache_gc_incr_bytes` of 16 MiB | Its share of all samples fell from 5.65 to 5.09%. Thread caches then shrink later, and the smallest nodes have little headroom. |
| That, with `tcache_max` of 512 KiB | 4.86%, for 20% more resident memory |
| Code in huge pages | Side by side, the loops took 458 against 431 |
| ChaCha20-Poly1305 | 3.9 against 3.1 GB/s for AES-GCM in a pair with AVX-512. It would need a choice by processor and OpenSSL version, for about 0.3 ns. |
| TLS records without libssl | Most of `SSL_read_ex` and `SSL_write_ex` is inside `EVP_*Update`, so at most 5% of the loops, not the tenth that wakeups.md estimated. This kernel has no TLS. |
| More handshake threads | A mutual handshake takes 0.5 ms at each end, so a node accepts 300 connections in 0.15 s. |
| A pseudonym cache that lasts across blocks, separates sources, or admits a sample | Simulated misses per link: 1.07 today, 1.03 with all three, and 0.87 with eight times the slots |
| Decoding a part once | It already is: the layers of validation wait for the commit. |
| Validating a block into one level-21 layer | Not built. It would save about 0.6 ns of merges, but the newest small cuts read the level-20 layers. |
| Frames of three blocks, or groups of 14 + 2 parts | Not built. They would save a quarter or a ninth of the part writes, for a larger frame limit or twice the reads of a rebuild. |

## What stands in the way

The builder is about 40 vector loops, none above 0.8 ns, whose machine code has no spare instructions with AVX-512. With AVX2, the header scan and the selection of misses take 24 and 19 instructions per four packets, and
32-bit lanes might save 1 ns. The loops' cost follows the number of messages, of which part writes and commit notices are now half. An OpenSSL with VAES, from 3.1 on, should save about 1 ns with TLS.
