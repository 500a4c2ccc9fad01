# Attacks with bytes and ports

## The problem

Every job on a volume was sized by the links of its layer. One link can have 2^30 services, so a port scan took a node to twice its limit with no query.
A ranking in which no key stands out read all totals in pages, and each page decoded and sorted the whole cut: 135 s at level 24.

## Sizing by entries

A table's index now has each block's entry count and, for a full block of one link, its first and last service. Parsing decodes those from the existing bytes, so no format changed.
A range of (link, service) keys can therefore divide a link.

| Work | Division |
|---|---|
| Merges, transfers, rollups | Key ranges of links, and each again by entries. A later part of a link travels as a layer without links, which 0.4.0 also concatenates. |
| Marginals, exchanges, lookups | Groups of runs. Order does not matter to them, and a key range over the thousands of runs of a range job would decode two blocks of each twice. |

The cascade samples a volume with many services per link, and skips a merge that saves under 30%, as it does for the links of a scan. It also refuses a sum above 192 MiB, so a layer fits in one message.
Merging such volumes in bounded jobs would also have kept the limit, but it encodes every entry twice more and saves no memory.

A merge of k runs buffered up to 320 KiB for each. I missed that, and a tester found it with 1,500 small frames per window. Merges now go through intermediate tables above 16 blocks.

## Flat rankings

| Option | Result |
|---|---|
| Keep pages, and spill the marginals | Not built. One coordinator would still receive every key. |
| Make layers with bytes as counts, and evaluate those | Not built. A layer holds 2^32 bytes, services do not fit a link's address, and the evaluator would count links for nothing. |
| A second kind of shard for the existing exchange | Chosen. Sessions, hedges, relays, rounds, spills and reducers are shared. |

The exchange has two axes with 32-bit keys, and a service has 40 bits. Only five protocols have ports, so all possible services have indexes below 2^33 in key order, and take both axes.

An entry of the exchange holds 27 bits of packets, and a larger total takes several. With bytes in that field, a tester made one link of 2^51 bytes take 1.4 GiB.
An exchange of bytes needs no degrees, so that field now holds the higher bits. The times below precede this change.

Trying candidates first would waste one or two sorts of the whole cut. Each shard therefore examines about 32,768 entries, and declines if the sample is flat or the marginals would exceed the cache.
The exchange sizes its rounds by encoding another sample. It takes one pass, and a second one looks up both totals of the ranked keys, counts the coverage and confirms the exchanged values.
Pages remain only for clusters at feature version 4, where a flat ranking is still quadratic.

## Counters

A marginal packs 32 bits of packets beside its key, which keeps the sort at 16 bytes per entry. It now ends before 2^32 packets, and a further one begins; all sums of marginals have 64 bits.
The encoder of sums refuses an entry of 2^32 packets instead of truncating it. By reading, the counters of labels, exports and rollups either have 64 bits or end their batches below 2^32.

## Measurements

On an idle machine with 32 cores. The new build had only these changes on top of 0.4.0. CPU ns per packet, in alternating runs of about 20 s without the oracle:

| Scenario | 0.4.0 | New |
|---|---|---|
| `reference` at 100 million packets/s | 104.9, 80.3, 81.7 | 78.7, 81.4, 82.7 |
| `volume` at 40 million | 409, 363, 380 | 359, 364, 366 |

`bench/attack_paths.py` on three nodes of 4 GiB, in ms for `weight=bytes` and `metrics=all`, as medians of three runs:

| Level | 22 | 23 | 24 | 25 | 26 | 27 |
|---|---|---|---|---|---|---|
| `scan` | 87, 25 | 119, 37 | 130, 52 | 178, 81 | 293, 121 | 660, 225 |
| `flood` | 99, 23 | 132, 31 | 132, 49 | 189, 76 | 323, 124 | 710, 228 |

The target was a ratio of 4. **`flood` misses it at levels 22 and 23, with 4.3**, and one run of `scan` took 1,368 ms at level 27, which is 5.9.
Before that, I added a decoder for blocks without slices and batched the encoding of wide totals, which a profile showed as 25% and 10%. I did not time those two by themselves.

One run on six nodes of 192 MiB, through level 27:

| Profile | Level 27 | Largest peak | CPU seconds of ingest, by node |
|---|---|---|---|
| `spoofed-flood` | 857 ms by bytes, 552 with `metrics=all` | 140 MiB | 9.1 to 9.5 |
| `port-scan` | A drill-down in 1.9 s | 136 MiB | 7.0 for the first, and 0.6 to 1.1 |
| `port-flood` | A drill-down in 2.1 s | 107 MiB | 6.2, 4.8, 0.2, 0.2, 0.5, 0.7 |

`bench volume-attack`, with a kill, a restart and a pause, one run each. None is valid, because each misses the 1 s limit of queries.

| Nodes | Packets/s | Largest peak | Queries |
|---|---|---|---|
| Six of 8 GiB | 24 million | 6,260 MiB | p99 of 1.2 to 1.5 s. No oracle. |
| Six of 192 MiB | 16 million | 149 MiB | Some refused. No oracle. |
| Four of 192 MiB, on four overloaded cores, before the bound on merge buffers | 6 million | **194 MiB** | A quarter refused. All 66 checked answers are exact, to level 27. |

The promise check with `--port-attacks`, four nodes of 192 MiB and six faults kept `exact_answers` and `bounded_memory`. It violated `stated_loss`: the feed of a killed collector stated unobserved time, and the checker expected none.

## What remains

- **One link still loads one owner,** with up to 24 times the CPU time of an idle node, although less than the first node, which leads the feed. Spreading it needs tiles by (link, service) in frames and parts, a migration, and an exchange for the bytes of exported links.
  The owner spills, so its memory stays bounded.
- **The excess of 2 MiB on overloaded cores** has no known cause, and that run was not repeated.
- **`force_reserve` remains** for the scratch memory of worker jobs. Those on volumes reserve before they allocate and are sized so that one per worker fits, but they do not wait. Finished layers, messages and responses are still charged afterward.
- `AllocationTest` compares allocations with reservations for rankings, merges, scan responses, rollup jobs and range jobs on volumes, but not for deliveries, exports or labels.
- **A `top` above 1,000 always takes the exchange,** which caches nothing. At `top=2000`, a tester measured 0.54 s of CPU time against 0.28 in 0.4.0 for a query, and 0.19 against 0.03 for a drill-down into one address.
- On four busy cores, the ratio of `weight=bytes` to `metrics=all` was 2.4 to 6.2 at levels 22 to 25.
