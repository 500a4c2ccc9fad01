# Admitting shards where they run

## Problem

[overload-control](overload-control.md) left the query side undone. One slow node gave every coordinator a backlog, and leases then throttled the cluster while half of its cores idled. About 120 shards ran per node, half of them to be cancelled.
Each frontier started another attempt of a live query, and the publisher started two rounds per 4 s once they were late, so all of them became too old together. An open query waited for two evaluations.

All local figures are from four cores of a machine with a load average of 30 to 110. Equal runs differed by a factor of two in latency, so the counts and the simulation say more than the times. "Before" is main at the start of this work.
Later runs also have that hour's other changes, such as the rebuild's share of the workers and the omitted exchanges. The local runs had no oracle; the simulation checks every answer.

## Design

| Rule | Bound | Asserted in |
|---|---|---|
| Each node orders its shards by their evaluation's start, plus their cost and their principal's recent usage (`ShardQueue`). The newest sealed merged cuts precede all others. | A shard waits only for earlier ones of at most twice its cost, so the first always runs. A permit is never held during an exchange. | `ShardQueueTest` |
| While the workers or a loop are saturated, the budget is 40 ms of estimated work, or one shard of the size. The ages of the running shards fill it too. | 2 s of scans in total, whatever the node's speed; at most 1,024 shards. Sixteen times the budget after 0.4 s without saturation. | `SlowScansLeaveRoomForFewerShards`, `ShardQueueSimulationTest` |
| A shard without a turn gets 429 | After 2 s plus ten times its cost, and after 0.3 s for 5 s from then. Never a newest merged cut. It starts instead if none of its size runs. | `OverloadedNodesAnswerTheNewestMergedWindowsAndRefuseOtherQueries`, `SlowNodesThatKeepUpRefuseNoQuery` |
| A live selector has one running and one pending evaluation per level (`LiveCutBatcher`), and levels with equal open windows share them. A query has one attempt. | A superseded summary is an answer until 5 s after its cut was last current, or 10 s for `open` | `QueriesForLargeNewestCutsShare...`, `SlowSummaryIsAnAnswerIf...` |
| The publisher starts no round beside a running one until the lag forces it, omits its open cuts then, and cancels the earlier one. Cuts that analysts will ask for run as queries after 0.5 s, or at once after a slow round. | One round per 3.6 s instead of two per 4 s | `EvaluationsThatNeverEnd...` |
| An answer beyond the open cut waits while open evaluations run, and until four times their duration after their start (`DisclosurePacer`) | 0.4 s from its request | `AnswerBeyondTheOpenCutWaits...` |
| A credential's evaluations of each size are separate principals, and small ones have separate slots on every node | | |

The pacer is how an open query avoids the second evaluation. `index=open` must not return less than an earlier *answer*, so while no answer moves the cut, a query can join the running evaluation. It is advice only: the feeds' leaders still keep the disclosed tails.

Deleted: `EvaluationThrottle` with its three RPCs, `LoopPressure`, the overlapping attempts, the turns of open levels and their doubling timeout. A 0.4.0 coordinator whose request for a lease fails starts without one, so no handler remains.

## Results

| Case | Before | After |
|---|---|---|
| Simulation: four nodes with 2% of a processor, 60 analysts; newest merged queries late or refused, seeds 0 to 3 | 37 of 319 | 0 of 619 |
| The same: answers; refusals, which closed loops repeat at once | 2,616; 195 | 3,243; 1,369 |
| Three nodes of 256 MiB on one core, twelve analysts: open level 27 after a restart | 19.5 s | 6.6 s |
| The same, while every query moves the open cut | 45 s | 13 and 14 s |
| One core: open level 25 beside a slow level 27 | 1.2 to 8.1 s; 2 of 5 refused | 0.6 to 2.1 s; 0 of 17. Level 27 took 4 to 11 s, and 1 of 3 was refused, against 3 of 4. |
| `scanner`, 4 feeds, 14 million/s: p99 of newest and open; refusals | 7.2 and 7.5 s; 457 | 0.4 and 2.3 s; 0 |
| `reference`, 12 feeds, 70 million/s | 3.5 and 4.7 s; 241 | 1.2 and 2.4 s; 0 |
| 85 million/s: p99 of newest; refusals | 3.8 s; 315 | 3.0 s; 334 |
| The same with the final code and a new seed, on slower cores: median and p99 of newest; its refusals; all refusals | 5.7 and 21 s; 39; 1,000 | 0.26 and **7.3 s**; 0; 692 |
| `uneven`, 45 million/s: p99 of newest and open; no refusals | 0.8 and 1.3 s | **0.8 and 2.0 s** |
| 3,000 analysts, 25 million/s: median of newest; its refusals; all refusals | 3.2 s; 1,772; 8,966 | 0.65 s; 0; 7,648, of which 4,567 were open |
| Ten costly analysts (`bench/interference.py`): p99 of the five classes | 2.4 to 3.6 s | 0.7 to 1.0 s, but open 2.0 and 2.3 s. Without them, 0.3 to 1.6 s. |
| 28 servers, 2 billion/s, the first commit: p99; refusals | 5 s; 104 | 1.2 to 3.2 s; 0. One node lost half its cores in each run. |
| Another set of machines, with the other changes until then; 45 s | Not run | 0.25 to 0.81 s; 0 |
| The same with two machines confined to one core | Not run | 10 s; 209, none of a newest merged window. The rebuilds took 8.5 s. |

Times count from the scheduled send, so they include the wait behind the analyst's previous query. One run each; those at 70 and 85 million/s had earlier versions of the budget.

The promise check held on four nodes through five rounds of faults. A rolling upgrade from the 0.4.0 binary under ten analysts had no refusal, and no open prefix moved backward.

### Each change by itself

| Change | Measurement | Without | With |
|---|---|---|---|
| The pacer | `reference`, 2 feeds at 25 million/s each, two seeds: open evaluations | 182, 177 | 161, 139 |
| | Their links per packet | 0.37, 0.32 | 0.32, 0.30 |
| | Mean of the levels' median seal to answer | 240, 312 ms | 307, 352 ms |
| The ages in the budget | Not measured alone | | |
| A waiting shard becomes a newest cut when those queries join it | Simulation, seeds 0 and 1: late newest queries | 19 of 294 | 7 of 255 |
| Principals by size, with the rebase onto that hour's main | The same | 7 of 255 | 0 of 300 |
| An overdue shard starts if none of its size runs | Small nodes whose queries move the open cut: level 27 after a restart | 61 s | 19 and 26 s |
| Equal open windows share batches; obsolete rounds stop | The same | 19 and 26 s | 13 and 14 s |
| A top 10 of a stored level joins the publisher's top 100 with 8 or fewer feeds too | `scanner`, 4 feeds: links evaluated twice that way | 10% | Not measured |

### Where the evaluated links come from

Links per packet. Small clusters have far more, because the same 300 analysts ask about fewer packets. The last column is from every fifth evaluation, so its large cuts are few samples.

| Cuts | `reference`, 16 feeds, 45 million/s | `uneven`, the same | `scanner`, 4 feeds, 14 million/s | `exchange`, 2 billion/s |
|---|---|---|---|---|
| Open, on demand | 0.58 | 1.93 | 6.35 | 0.38 |
| Open, in rounds | 0.04 | 0.12 | 0.25 | 0.02 |
| Sealed merged, by the publisher or for all analysts | 0.54 | 0.75 | 3.58 | 0.33 |
| Earlier merged windows and subsets | 0.56 | 0.10 | 4.22 | 0.16 |
| One feed | 0.29 | 0.28 | 3.90 | 0.04 |
| Peaks | 0.08 | 0.07 | 0.54 | 0.11 |
| All, by the nodes' counters; before | 2.09 | 3.24; 3.33 | 18.8; 14.2 | 1.05; 0.97 |

**The links per packet did not fall.** The earlier code evaluated fewer where it refused or overloaded. Nearly every remaining evaluation answers a query or is stored, and repeats of a cut with another `top` are 1 to 6%.
Only a longer hold would remove more open cuts, and 0.4 s is what a p99 of 1 s leaves.

## What failed

| Option or guess | Outcome |
|---|---|
| A budget of 8 shards of any small size, and a first refusal after 3 s | Worse than no admission: a p99 of 8.7 s for the newest windows and 1,175 refusals, against 3.5 s and 241. Small shards wait for messages, so their number limited their rate, while large ones took the processors. |
| Late newest cuts reduce the others to one shard of each size | Part of that run. Putting those cuts first in the same queue is simpler. |
| The estimated costs alone | The simulation's nodes are 100 times slower than the estimate, and admitted 80 shards. |
| Raising a round's priority only after 0.5 s | Its queued jobs stayed in the background class, and a level-17 cut took 2 to 7 s. |
| Refusing every overdue shard | Slow small shards always filled the budget of a large one, so open level 27 was refused for a minute. |
| Waiting for shards of up to four times the cost | By reading, level 25 would again wait for level 27. |
| A late loop counts as saturated | Not built. A stalling virtual processor is late while it idles, and fewer shards would only lower its throughput. A loop must also run 40% of the time. |
| Reading committed tails before confirming them | Not kept: with shared reads of all tails, a second read in series costs more than the confirmation. |

## What remains

- At 110 million packets/s on four cores, the newest cuts alone exceed the processors, and took up to 15 s. Ingest has the larger share by design.
- An admitted large ad hoc cut can take 3 to 8 s in an overload, and delays its analyst's next queries. The exchange takes no budget.
  So **99% of the newest queries within 2 s holds in the simulation on average (not in one run of seven), which times from the actual send, but not in the benchmark's heavier overloads.** Refusing every other query after 1 s would bound that wait.
  It was not built: a retry selects a new open cut, so small nodes would never answer level 27.
- Five nodes on one core with scans (`test_overloaded_nodes_answer_two_analysts_within_5_seconds`) took up to 19, 41 and 48 s, against 38 and 65 s before. No traced shard waited for a turn; a node spent that time loading windows that it lacked.
- Under many analysts, open batches are refused like any cut of their size, although each would serve dozens.
- A distributed attempt still restarts after 60 s with twice the timeout, and an evaluation of an immutable cut still waits 60 s for a [slow retry](bugs/bug-k10-slow-retry.md).
- Only the shards' loop, the query loop and the main tile loop are sampled.
