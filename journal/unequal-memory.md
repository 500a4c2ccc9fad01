# Nodes with unequal memory

All runs are from four shared cores, at a load average of 35 to 135. Each number is one run.

## Problem

Each node sized its requests by its own budget, and its peers obeyed. Every earlier memory test gave all nodes one limit.
A tester took a node of 256 MiB to 473 with [a range](bugs/bug-large-coordinator-exceeds-small-node.md), and one of 192 MiB to 309 with [plain ingest](bugs/bug-flows-exceed-small-node.md).

**Invariant:** a size that another node must hold derives from the lowest budget of the cluster, and work that the receiver can divide is bounded by the receiver.

## Options

| Option | Outcome |
|---|---|
| Only the receiver bounds its work | Kept where it can divide the work. It cannot divide a message, which it reads whole before any handler runs. |
| Each response announces the receiver's limit | Not built. It needs a field and a cache in each of six protocols, and the first request has no bound. |
| The budget of each particular peer | Not built. Owners share a scan only if they ask for the same range, and a coordinator has one step for all nodes. |
| **The placement lists the budgets, and all use the lowest** | Kept. An unequal cluster sends what an equal cluster of its smallest node would, and that is the tested case. |

The cost is that one small node gives every node small steps and every collector a small window. Caches, merges and worker jobs keep their own node's size.
A node of 0.4.0 ignores the field, and drops it when it changes the placement. From feature version 5, a node records its budget again if that is below all listed ones.

## Sizes that cross nodes

From reading every use of `get_limit_bytes()` and `get_thread_count()`.

| Size | Now |
|---|---|
| A job's step, and whether a range is a job | The lowest budget. Each node also sums a step in pieces of 1/32 of its own. |
| Shards that are read from the log or on holders | The lowest budget. The coordinator's worker count remains: it bounds time, not memory. |
| The range of a scan, and the scans of one load at once | The lowest budget |
| A fetch of layers | The lowest budget. The holder also limits its response by its own, and reserves the encoding. |
| A round of pushes to standbys | The lowest budget. A layer above a quarter of it is not pushed, so a failover scans its range. |
| Delivery requests, and batches for mirrors | The lowest budget |
| Links that members return to a relay; candidates and pages of byte rankings; pages and members of exports | The lowest budget |
| The largest label table | The lowest budget |
| A collector's window | The lowest budget. It also bounds the uncommitted bytes on replicas and holders. |
| A collector's frame | One window, by the bytes per packet of the previous frame. It had no bound in bytes below 2^21 packets. |
| Rounds of an exchange | Unchanged: each shard already reports its own capacity. |
| The most packets of a time range | Unchanged: it only refuses early, and each node checks its own index. |

## The remaining calls of `force_reserve`

A call is acceptable if something else bounds the bytes before they are allocated. These bounds are from reading, except where `AllocationTest` checks them.

| Callers | Bound |
|---|---|
| Worker jobs: `external_sum`, `label_scan`, `heat_map`, `prefix_scan`, `layer_link_reader`, `ranking_scan`, `shard`, `totals_reducer`, `marginal_cache`, `exchange_shard` | One per worker, each sized from the node's own budget. They cannot wait, because they are on a worker. |
| Caches: `lru_cache`, `scan_cache`, `page_cache`, `delivery_cache`, `part_cache`, `mirror_store`, kept parts of `part_receiver` | The cache's share, and one entry |
| `layer_store`, and fragments in `window_receiver` | 60% and 15% of the budget, beyond which layers spill and fragments are dropped. **One decoded delivery per leader comes first.** |
| `distributor` | 8% for open frames, and 15% of backlog before feeds lose their credit. **One frame per feed can exceed that.** |
| Ingest requests in `rpc/server`, `ingest_service`, `part_receiver` | A quarter of the budget per method, or one larger request |
| Other requests in `rpc/server` | They wait 0.5 s, or as a job. Then **only the sender bounds them**, by the table above. |
| `shard_server`, `shard_base`, `totals_outbox`, `spilled_totals` | A round of at most a tenth of the budget, which was reserved beforehand |
| `scan_relay`, `mirror_sender`, `part_fetcher` | 1/32 and 1/64 of the budget, and the semaphore of reconstructions |
| `charge_bytes` for scan responses, encoded layers and frames | The reservation of the job that made them |
| `http_session`, `response_memory`, `job_routes` | An eighth of the budget for requests and one for responses, or one larger response. Four results of jobs. |
| `rollup_writer`, `rollup_recorder`, the shard totals of `ranking_scan`, `feed_leader`, `part_service` | The number of feeds and entries, the ledger's limit, and the limit of the index of parts |
| `allocator_monitor` | Half of the budget. It allocates nothing. |

The profiles showed no excess from those calls, but from four allocations without any reservation: a job's step, the encoding of fetched layers, the conversion of a `.hdrx` body, and by reading a backup's response.
The step now spills in pieces, and the others wait as jobs.

## Results

Peak MiB of the small node.

| Case | Before | After |
|---|---|---|
| A job through a node of 16 GiB, limit 256 | 473 (the tester's) | 158 |
| Two feeds of flows beside a node of 8 GiB, limit 192, with the heap profiler | 320 | 164 |
| Four senders of the largest `.hdrx` batches of random links and ports, one node, limit 192 | 224 | **196, 196** |
| The same with one destination, limit 256 | 265 (the tester's) | 255, 241 |

Between two nodes of 192 MiB, the flows still reached 205 MiB before collectors limited their frames. The profile had five messages of about 26 MiB.
In alternating runs on those two nodes, the higher peak was 199 and 213 MiB before, and 174 and 177 after. One more run reached 187.
**That ingest became slower:** 48 and 55 s instead of 35 and 38, and 70 s in the further run. I did not find which change costs that. Beside the large node it took 33 s instead of 39.

**The largest batch still exceeds the smallest limit.** The profile at 196 MiB has the raw batch of a request (32 MiB), its frame (36), and a scan of the previous frame, with that frame (36) and its layers (42).
The request keeps both until its commit, which waits for credit, so the scan is admitted beyond the budget after 2 s. At 241 MiB, 54 MiB were a delivery that was decoded and a layer that was packed, neither with a reservation.
I did not make those wait: a delivery that waits 5 s is dropped and scanned instead, and there was no time to measure that.

## One link with random ports

Six nodes, 2^25 packets. The owner used 2.1 s of CPU time and the others 0.3 to 0.5 s, which is about 50 ns more per packet. In its profile, no function has over 6%, and most of the leading ones decode volumes.
So no local change removes the excess. Spreading the link needs the tiles by (link, service) of [attacks-with-ports.md](attacks-with-ports.md#what-remains), with a migration. I did not attempt that in this hour.
