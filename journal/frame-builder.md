# Frame builder

This was the first design. [cache-resident-builder.md](cache-resident-builder.md) replaces its table
size and its radix pass.

## Problem

The builder touches every packet. The goal was 8 ns per backbone packet for the digest, layer 0,
Crypto-PAn, sorting and encoding. The first version (commit 7ba973e) was estimated at 7 ns and took 20
to 25 ns.

The machine was a shared Zen 5 virtual machine at 2.7 GHz with all 32 threads busy, and without
performance counters. Times varied by up to 2× between runs, which hid most differences until variants
were interleaved in one process. Figures marked * come from such runs, of 40 repetitions each.
Times are ns per backbone packet unless noted.

## Layer 0

| Design | Time |
|---|---|
| Four-way buckets, branchless AVX-512 update, evictions appended in the loop | 11.4 to 12.1 |
| Direct-mapped, scalar conditional moves, evictions stored by packet index and compacted later | 7.5 to 10 |
| The same with a 128-bit vector update and software prefetch of the headers | 4.9 to 7.6 |
| The same with slots prefetched into L2, one step of 256 packets ahead | 3.7* |

The rows come from different runs, and the last from a less loaded period; interleaved, its step alone
gained about 0.4. In an isolated loop the vector update took 1.9 against 3.8 for the scalar one.

The first design was equally slow on every shape of traffic. The likely cause is that the address of
its eviction store depended on the comparison, which delays later loads. A first vector update, which
also tested for overflow, was compiled into mask-register round trips and gained nothing; the overflow
test moved to the compaction pass. A prefetch distance of 32, 56 or 96 slots gave 5.1*, 4.4* or 3.8*.

A table that fits L2 was a wrong guess, because each duplicate entry is anonymized and sorted again:

| Slots | Entries per packet | Whole frame* |
|---|---|---|
| 2^14 | 0.302 | 13.9 |
| 2^15 | 0.252 | 12.6 |
| 2^16 | 0.215 | 11.4 |
| **2^17** | **0.190** | **11.0** |
| 2^18 | 0.175 | 11.3 |

The vector update has a longer latency than the scalar one, so one link repeated without interruption
takes 8.6 instead of 5.0.

## Crypto-PAn

A 24-bit prefix table leaves 8 AES calls, or 20 VAES instructions, per address: 3.6 ns at the measured
instruction rate.

| ns per address | VAES | AES-NI | OpenSSL |
|---|---|---|---|
| No table | 19 | 79 | 221 |
| Two tables, 2.25 MiB, two cache misses | 13.2 | 31 | 65 |
| One table, 4 MiB, one cache miss | 7.2 | 24 | 50 |

About 1.6 ns of the VAES gain came from keeping the eight AES chains interleaved and replacing expand
and compress instructions with shuffles. Building the table takes about 35 ms with VAES, so it is
built only after 2^20 addresses. Groups of 32, 64 and 128 addresses gave 3.4*, 2.6* and 2.5* per packet.
A cache of recent addresses was not built: the estimate was a gain of 0.5 on backbone and a loss of 3
on scan.

## Sorting and combining

A vectorized key-value quicksort with a 128-element network took 2.6*. One radix pass first, into
buckets of adaptive width, gave 2.6*, 2.4*, 2.2* and 2.2* with 64, 256, 1,024 and 2,048 buckets. It gains
nothing on scan traffic (22* either way). Computing the scatter offsets in a separate loop changed
nothing, and without prefetching each bucket's next line the sort took 3.3*.

Summing duplicates with vector prefix sums was no faster than the scalar loop (about 0.7) until its
input was prefetched. Prefetching one page ahead in the sequential passes gave 0.54* to 0.37* there,
2.55* to 2.20* in the sort, 2.99* to 2.63* in Crypto-PAn and 1.07* to 0.44* in `count_valid_headers`.

On this processor, zero-masking `vpcompressd` and `vpexpandd` depend on their destination register:
6 cycles each with one register, against 1 cycle with several. The code uses the merging forms.

## Digest

OpenSSL's GHASH ran at 0.22 ns per byte, or 2.0 per packet, and its Poly1305 took 1.3 to 2.3. Two NH
passes in front of Poly1305 take 0.5 to 0.9, most of it the first read of the headers. The collision
bound rises to about 2^-64, which is enough to tell a retry from a conflict.

## Result

Three alternating runs of `block_benchmark`, in ns per header:

| | First version | Now |
|---|---|---|
| backbone | 24.6, 19.6, 22.0 | 13.6, 11.8, 11.7 |
| scan | 101, 75, 84 | 62, 49, 66 |

The goal of 8 was missed. Layer 0 takes about 3.7, Crypto-PAn 2.6, sorting 2.2, encoding 1.3, the
digest 0.5 and combining 0.4. A frame of one header takes 1.8 µs.
