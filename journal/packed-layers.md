# Packing every layer of the cascade

## Problem

In a profile of `reference --rate 200M` for 24 s, zeroing new pages took 26% of all CPU time. No kernel of ours took 3%.
The first touch of a page costs 3.3 ns per byte on this virtual machine. Of the nodes' 20.6 GB, 12.7 were layers at 12
bytes per link, and about 4 were cached parts.

Packing backbone layers had been rejected twice: "over 1 ns per packet" to pack, and "14 to 29% slower" to evaluate. Both
costs came from the code, not from the format. The packer was scalar (5.7 ns per link in a `scanner` profile), and
the reader's prefetches left holes.

All times are from a shared Zen 5 with a load average of 30 to 60. The variants of a row ran at once on one processor,
so compare only within a row. `64x4` means 64 feeds with 4 level-22 layers each, in one node's share of the tiles.

## Options

| Option | Outcome |
|---|---|
| The existing packed format, with a vector packer that is fused with the merge | Chosen: 7.3 to 7.5 bytes per backbone link |
| One 64-bit word per link, with escapes for large counts | Estimated at 8 bytes, and a second format beside that of scans |
| The block codec for superseded layers | Estimated at 5 bytes, but 1.2 ns per packet to encode and decode |
| Drop superseded level-22 layers, and decode parts instead | Estimated at 2 ns per packet for as long as the node runs |
| Drop the decoded level-20 windows of old queries (1.9 GB) | Estimated to win only in runs under 200 s |

## Each change by itself

| Evaluation, ns per link | 16x4 of 6 nodes | 64x4 of 22 nodes |
|---|---|---|
| Plain layers | 7.3 | 12.2 |
| Packed, with the old prefetches | 7.5 | 15.0 |
| Prefetch by cache line; prefetch the next readers and the ends of slices | 7.3 | 13.7 |
| Another run: plain; the previous row; prefetch one block ahead, with ranges of 16,000 links | 7.0; 7.2; 7.2 | 11.8; 13.3; 11.4 |
| AVX2: plain; packed; 32-bit destinations read without unpacking | 12.1; 13.1; 12.6 | 15.6; 16.6; 16.0 |

In the last runs with AVX-512, packed layers were 3 to 4% slower than plain ones in these two cases, so they are not free.
With hundreds of layers, what is prefetched for each must stay in L2 until its next turn. That is why a shorter distance won.

A merge of eight level-22 layers went from 3.4 to 4.6 ns per link, and one of four level-20 windows from 2.2 to 2.8.
Together that is about 0.25 ns per packet.

The peak of the layers in that `reference` run fell from 12.7 to 8.5 GB, and the nodes' from 20.6 to 15.5 GB. Other changes
landed between those two runs. The CPU time gained is that of 4 GB of first touches, once per process: about 3 ns per packet
in 24 s on this machine. A node that has already filled its memory gains no time, but keeps 60% more history.

Drill-downs and heat maps used to unpack every packed layer into memory first. They now select from the packed slices; that
was not timed. Exports still unpack.

Nodes also read the retention floor four times per level-27 window instead of once. That should free 3/8 of a window
per feed; it was not measured by itself.

## Tried without gain

| Change | Result |
|---|---|
| No distant prefetch, only one for the next 4 or 8 layers | 15 to 20% slower |
| Key ranges of 5,120, 20,480 and 40,000 links | 15% slower, equal, 9% slower with 256 layers |
| Rounding columns of 29 to 31 bits up to 32 | Equal |
| Visiting only the layers whose next key is in the range | Equal with 256 layers |
| Queueing the prefetches, and issuing them inside the histogram's loops | 1 to 3% slower |
| Half or a quarter of the histogram's buckets | Equal, until a full exchange doubles the time |

## What remains in evaluation

Random accesses cost 0.4 to 0.6 ns each even in L1, and memory delivers 0.1 ns per byte to one core. A link is read twice and
needs about five such accesses, so about 5.5 ns is the floor of this algorithm, against 6 to 9 measured up to 64 layers.

The second pass is 12 to 15% of an evaluation. To see whether earlier contenders predict it, a temporary build counted
the ranges that it had to search, weighted by links, in 20 s of `reference`:

| | Share of the links | Addresses that were contenders before | New addresses | Buckets |
|---|---|---|---|---|
| Top 10 | 22% | 1.7 | 0.004 | 0.04 |
| Top 100 | 78% | 46 | 0.5 | 5 |

Making earlier contenders candidates would remove nearly every second pass of a top 10, which is about 0.2 ns per packet. A
top 100 needs a candidate table without collisions for about 1,000 addresses as well. Neither was built.

## The whole system

The target was 0.7 of release 0.1.0's CPU time. It was not reached. Alternating runs varied by a factor of two with other work on
the machine; the quietest pair of `reference --rate 200M` took 40.5 ns per packet against 40.8 in 0.1.0.

Running all versions at once repeats better. These are three such runs of `reference --feeds 4 --rate 50M --analysts 100` for 15 s,
a shape in which costs per second weigh more than in `reference`. The first row also has others' changes of the same afternoon.

| ns per packet | All processes | Collectors | Validation and merges | Query workers | The nodes' other threads |
|---|---|---|---|---|---|
| `e0b15fe` | 75, 71, 71 | 13, 14, 15 | 9.6, 8.6, 8.5 | 25, 22, 19 | 22, 22, 24 |
| Before this entry and [flat-frames.md](flat-frames.md) | 79, 74, 76 | 14, 14, 15 | 15, 13, 11 | 23, 22, 20 | 23, 22, 25 |
| 0.1.0 | 67, 64, 65 | 12, 12, 13 | 12, 11, 9.8 | 19, 19, 17 | 19, 18, 20 |

So that shape gained 6% and is still 10% above 0.1.0. The likely cause is that every small cut now involves all owners, and every
frame a message per part. After page zeroing, no symbol has more than 4% of the profile of `reference`.

## The query p99 of `scanner`

It had been 281 to 966 ms against 123 to 187 in 0.1.0, on an idle AVX2 machine. The suspect was the planner, which chose two
reducers in a test that had had one. The cause of that was real: a shard without a sketch was planned as one entry per link and axis,
although a scanner's row is one entry. Shards now report the share of their frequent addresses, and the test has its 400,000 links
again. But 0.1.0 makes the same estimate for every shard above two million links, so that does not explain the p99.

The regression did not reproduce here. In three pairs at 60 to 96 million packets/s, the worst p99 was 862, 151 and 157 ms against
1,516, 579 and 111 in 0.1.0. The slowest queries of both versions fall into the seals of levels 26 and 27, and the p99 of
`feed_subset` is the maximum of 60 to 95 queries. One difference remains untested: the publisher's evaluation now takes all
workers once an analyst waits for it, where 0.1.0 usually kept it on half of them.
