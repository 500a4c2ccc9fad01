# The memory arbiter

All runs are from a shared virtual machine. Unless a row says "exclusive", its load average was 80 to 350 on the 16 cores in use, so they show memory under starved processors, and little about time.

## Problem

A design review counted eight shares of the budget that add up to 137%, 37 calls that charge past the limit, and jobs that overdraw after a timeout. The promise check with
nodes of 256 MiB and scans reached 289 MiB in one of two runs. The other one stayed at 226 MiB, and violated `recovery`.

The shares were not the cause. They are upper limits, mostly of memory that can be reclaimed. Heap profiles at each new peak showed these instead:

| Cause | Change |
|---|---|
| With 250 MiB charged to a budget of 179, reads of under 1/32 of the budget still started without a wait | Beyond the budget they run one at a time |
| Every wait ended after 1 to 10 s, so on slow processors appends were read beside a running build | A job that only computes is awaited without a limit |
| A build of 2^22 distinct links reserved 52 MiB, and allocated about 80 | It reserves 72 |
| The steps of running loads took 10 MiB, because each had its own tile set | They share it |
| Fetched layers were decoded without a reservation: 23 MiB | They are a job |

The run of 289 MiB had no profiler, so its cause is not known.

## Who may wait for whom

| Option | Outcome |
|---|---|
| Every job waits until it fits | Not built. A scan on one node waits for a read from another, which waits for that node's scan. |
| A guaranteed slot for each kind of job | Not built. The largest batch, build, append, split and scan take 179 MiB together, and the smallest budget is 128. |
| Cancel the largest query | Not built. Under steady ingest, a small node would never finish a level-27 cut. |
| **Kinds of jobs with an acyclic order** | Kept. Timeouts remain only for jobs that can be blocked by a disk or a peer. |

So a job can still exceed the budget, alone, and no proof bounds the resident size.

## Pools

Reclaimers ran in the order of their construction, each until it was empty. A query's test for a third of free memory thus emptied the scan caches, and dropped open windows. Each pool now
has a minimum that such optional work leaves. Its gain was not measured alone; [an earlier attempt](bugs/bug-queries-starve-rebuilds.md#repeated-reads) saved a tenth of the scans.

Finding the largest layer to spill visited every layer under the store's lock, and now uses an index. Listing the candidates for eviction still visits all layers, once per 1/64 as many insertions.

## Results

`test_largest_batches_stay_within_the_smallest_memory_limit`, peaks in MiB of 192. Old and new ran at the same time, and none of the new ones had the larger reservation of builds.

| Processors for three nodes | Before | After |
|---|---|---|
| One or two, shared | 180, 182, 186 | 169, 173, 180 |
| One, shared, and two copies of the test | 197, 214 | 177, 181, 191, 194 |

The cost of queueing small reads, in one pair of runs on four exclusive cores each (nodes of 256 MiB, two scans, one node killed): the rebuild took 1.92 instead of 1.65 s.

## Recovery of small nodes

That rebuild takes 2 s on exclusive cores, and 20 to 116 s on the shared ones. An open level-27 cut must be evaluated within 5 s or is superseded, so it gets 503 for as long as a rebuild lasts.
Two rules of the placement prolonged that:

| Observation | Change |
|---|---|
| Three nodes returned from a partition of 5 s with all their layers, and got no tiles while the other three rebuilt them for over 120 s | A move to nodes without tiles waits only 10 s for a rebuild |
| A node was overloaded during the rebuild that another one's overload had caused, and then a third | No node is, until that rebuild ends |

**Neither restored the promise on starved processors.** Two later runs of the check peaked at 236 and 222 MiB, but neither finished its 40 faults. The first had a failover of 178 s and ended at a timeout. The second took 285 s to recover from a power loss, and was stopped. They recovered more slowly than the
two earlier runs, under a higher load and with other changes of that day, so a cost of the arbiter is not excluded. In both, small reads still queued behind a large one that waited for memory. They now have their own queue.

## Scans with bytes

Nodes of 192 MiB had reached 242 MiB without a fault. Several limits counted packets at 12 bytes each, and a volume doubles that. My first guess, the fixed size of a holder's read, was not the
largest cause. Two workloads and jemalloc's profiles at each new peak (`prof_gdump`) showed these:

| Workload | At the peak | Change |
|---|---|---|
| A: 12 nodes in 4 cells, 8 scanning feeds, 6 analysts, 45 s | 52 MiB of encoded responses to scans, or 47 MiB of decoded ones beside their sums | Encoding and decoding a response are jobs, and it stays charged until it is sent. A step reads at most half of the scan capacity. Feeds with large volumes take three times the weight. A holder's layers can spill. |
| B: 9 nodes in 3 cells, three concurrent queries of levels 18 and 19 over 36 scanning feeds | 155 MiB of tails that a relay had encoded for its members | The relay reserves them, up to a quarter of the budget. Otherwise each member reads its own, which can spill. |

The highest peak of each run in MiB, on three cores with a load average of 80 to 170 on the machine:

| Build | A | B |
|---|---|---|
| Before | 195, 197 | 244, 246, 256 |
| First change | 163, 166 | 228, 248 |
| Both | Not run | 143, 144 |

B's queries ended after 19 to 22 s instead of 42 to 58 s, because no node refuses them any more. The parts of the first change, and the second one alone, were not measured separately. Neither were large nodes,
where a step keeps its size from a budget of 1.25 GiB. B is `test_cells_stay_within_the_smallest_memory_limit_under_scans_with_bytes`.
