# Bytes and ports

The task: exact bytes and services per link, with the durability of packet counts, at no cost to feeds that lack them.

## Design

Each layer has one optional table from (link, service) to (packets, bytes), the *volume*, in the link's tile. It stays encoded. Sums, slices and
tile filters make views of it, and only compaction and encoding merge it. So frames, parity, standbys, spills, spools and rebuilds carry it
unchanged, and no packet kernel knows of it.

| Alternative | Why not |
|---|---|
| A 64-bit column in layers | Every merge, scan and codec kernel would have two forms, and it does not hold ports. |
| Parallel u32 matrices | Bytes overflow 32 bits. |
| Matrices of (address, service) | They cannot be filtered by the peer, and a service needs 40 bits. |
| A second feed for each feed | Two logs would have to commit together. |

A ranking does not merge tables. Each node caches each layer's totals by address, lists the largest with a bound on the rest, and then looks up
the exact totals of the keys that can be in the ranking. A flat distribution falls back to pages of all keys. A cut lacks lengths if its volumes have fewer packets than it has.

The section is versioned, but nothing has 128-bit addresses yet.

## Checks

- 37 captures with independently computed values match.
- In the promise check, an HTTP feed and the spooled pipe send `.hdrx`. A link's length and port are functions of its addresses, so the oracle needs only packet counts.

## Measurements

The targets were 1.3 times `reference`'s CPU time for bytes, and 2 times for services. **Both are missed.** These runs had 8 cores of a busy machine,
6 nodes, 16 feeds and 300 analysts, who all rank by bytes. They are CPU ns per packet.

| Run | `reference` | `volume-bytes` | `volume` | Queries of the last two |
|---|---|---|---|---|
| 16 million packets/s for 30 s, cache by object | 158 | 346 | 456 | 18% and 58% refused |
| 12 million for 20 s, the last two under `perf` | 147 | 395 | 448 | p99 of 0.2 to 0.7 s |
| 12 million for 15 s, with the oracle | 174 | 345 | 391 | p99 of 3 s; over 600 refused. All 77 checked answers match. |

In the second run, collectors took 17, 54 and 62 ns, queries 47, 169 and 191, and loopback traffic 9, 38 and 51 bytes. Plain input was not compared before and after,
because the packet kernels changed at the same time. No function of volumes reaches 0.01% of a profile of `reference`.

The cache of totals first had the volume's identity as its key. Small layers are decoded again for each request, so two thirds of its misses
were repetitions. The key is now a hash of the content.

## Next steps

- A byte query acquires its layers three times: for the packet metrics, the candidates and the lookups. Hold them across the last two.
- Remote scans carry volumes even if the query counts only packets.
- Stored summaries have no bytes, so each sealed window is evaluated on demand.
- The table repeats the links of its layer. Sharing them would save two of nine columns, and the second sort and anonymization in collectors.
