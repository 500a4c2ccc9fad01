# Overload control

## Problem

In 0.4.0, a second slow machine collapsed a cluster of 28 at 2 billion packets/s: every node was protected while any rebuilt, and the slow node's own rebuild took 40 to 60 s. Without that gate, poor machines
relieved their late successors in turn. The detector saw only *delay*, which a slow machine and a node with recovery work share.

The aim was four rules: one measure of speed; lateness creates no work; shed the right load; never mark a busy node down. The first is built, the third and fourth in part, and the second hardly.
**None of the required figures at 2 billion packets/s is met.** [What remains](#what-remains) lists them. [shard-admission](shard-admission.md) has since replaced the throttle and the turns of open levels.

## Design

A node's **speed** is the CPU time that its workers get per second of having jobs, per weight up to the median (`SpeedClassifier`). The guests' kernels exclude stolen time from CPU time, so it falls with steal, confinement,
quotas and pauses, and not with more work. A node's **load** is the larger of its workers' utilization and one derived from its deliveries' round trips, which is how a saturated tile loop shows.

| Rule | Bound | Asserted in |
|---|---|---|
| A node that has lost 0.52 s against a third of the median speed is overloaded, during any rebuild or cooldown | 3 samples (0.75 s) at a tenth of the median speed. The time grows without limit toward a third. | `NodeSpeedTest`; `TwoSlowNodesDelayNoQueryByThreeSeconds` (2 s) |
| A second node checks the publisher, from feature version 5 | The same | Both; the simulation slows the publisher first |
| A node with a load of 0.85 at under 70% of the median speed gets `capacity_percent` = its speed | Planned within 3 s. The value is absolute, so it does not repeat. **The move itself is bounded only by 30 s, plus others' rebuilds.** | `SharesOfSaturatedNodesFollow...` |
| A node that is saturated at a normal speed, or has more work than its peers, is not overloaded during a rebuild | No cascade among successors | `LateSuccessorsAreNotRelievedInTurn` |
| No slow or late node loses work unless the median utilization times n/(n-1) is at most 0.8 | Nodes that wait for a slow one have room within about 1 s | `NothingMovesUntilTheOtherNodesHaveRoom` |
| A rebuild excuses any other delay for 15 s | Before: until it ended | `RebuildAfterAFailureExcusesADelayFor15Seconds` |
| An overloaded node equals a failed one for tiles, standbys and earlier cuts | | `OverloadMovesTheSameTilesAsAFailure...` |
| A backlog limits analysts and the publisher's rounds, but not what all analysts await. One such evaluation of 2 s is a backlog. | | `EvaluationThrottleTest` |
| Open batches overlap only while they are fast. After one has expired, the levels take turns, and a query without a turn gets 429. | One open evaluation at a time; 429 after 5.6 s | `OpenLevelsTakeTurnsOnceABatchHasExpired` |

A 0.4.0 node reports no CPU time, and is judged by its delay as before. Links and disks still are too, with the cooldowns, so those rules were narrowed and not deleted.

## Question for separate machines

One machine relieves a throttled node within 1.3 s, but its successors are not saturated, and its nodes share their processors. At 2 billion packets/s, does the speed tell two confined machines from their
rebuilding successors, what do the two reliefs cost against 0.4.0, and do shares follow a quarter of the machines at half speed? The smallest cluster that carries that rate is 28 servers of 8 cores and 16 collector machines of 6.

## Results on separate machines

Three sets of machines, 101 core-hours. **All three were poor:** other tenants took 29 to 125 of the servers' 224 cores (per second of traffic), against 11 to 18 on the good set of the 0.4.0 figures. Queries missed 1 s before any fault,
so I lowered the rate to 1 billion. `bench/multi_host.py --fault 15:confine:5,19:confine:11 --max-checked-level 18`, 36 or 40 s, in the order of the rows. Ten answers per run were checked, and were exact. No run was valid.
The slowest query is from its scheduled send. `new` is the final detector and throttle; only the turns of open levels and the CPU time of running jobs came later.

| Set | Code | Rate | Steal | Confined nodes relieved at (15, 19) | Other reliefs | Slowest query | Refusals | Largest tile lag |
|---|---|---|---|---|---|---|---|---|
| 1 | First detector, credit | 2 billion | 125 | 40, 40 | 7 in 10 s | 85 s | 2,936 | 15 s; packets unacknowledged |
| 1 | First detector | 2 billion | 62 | Before the fault | 7 in 23 s | 61 s | 2,936 | 1.3 s |
| 1 | First detector, credit; 7 nodes on 4 cores instead | 2 billion | 35 | | 5 in 8 s | 35 s | 340 | 5.6 s |
| 2 | Second detector, credit | 2 billion | 70 | 16.4, 20.4 | 1 | 58 s | 1,519 | 20 s; packets unacknowledged |
| 2 | Second detector, credit | 1 billion | 41 | 16.6, 20.5 | 0 | 23 s | 163 | 7.4 s; packets unacknowledged |
| 2 | 0.4.0 | 1 billion | 45 | 17, **48** | 0 | 34 s | 1,757 | 1.5 s |
| 2 | Second detector, credit | 1 billion | 29 | 16.8, 20.6 | 0 | 8.0 s | 0 | 2.7 s |
| 2 | 0.4.0 | 1 billion | 34 | 5.6 (before the fault), 21.8 | 0 | 5.6 s | 3 | 1.4 s |
| 2 | 0.4.0 | 2 billion | 57 | **Never** | 1 | 79 s | 4,649 | 4.3 s; packets unacknowledged |
| 3 | **New** | 1 billion | 29 | 16.2, 19.9 | 1 | **7.9 s** | **0** | 3.8 s |
| 3 | 0.4.0 | 1 billion | 29 | 17.3, **41** | 1 | 24 s | 1,535 | 1.6 s |

The start times are known to 1 s. With the second detector, both confined nodes were relieved within 1 to 2 s in 4 of 4 runs, and no successor was. 0.4.0 relieved the second in time once in 4, when it had happened to relieve the first 10 s early.
In the last pair, queries were under 1.2 s again 11 s after the second fault.

## Each change's own effect

Local runs shared the machine with builds, at a load average of 15 to 90.

| Change | Measurement | Before | After |
|---|---|---|---|
| Speed, and overloaded equals failed | `slow_node_worse_than_dead`, slowest query | 11.0 s, 103 refusals | 4.1 s, none (one run each) |
| The second node's check of the publisher | The same | 4.1 s | 3.1 s. In that run the publisher still decided first, so this may be noise. In most later runs both decided, within 0.25 s of each other. |
| Utilization instead of delay as the condition | The same | 3.1 s | 1.0 s |
| Lost time instead of three samples; room | The same; reliefs of other nodes in the first 10 s on poor machines | 1.0 s; 5 to 7 | 0.7, 1.1, 1.9 and 1.7 s; 0 or 1 (other machines) |
| The controller's tolerance for utilization | Moves in 200 s in 18 simulations of 400 nodes | 39 | 23 |
| The throttle's exemption and the batches' timeout | Small nodes, below | 1 of 14 probes answered | 7 of 11, but none within 20 s in a second run |
| Turns of open levels | Small nodes, after a restart | Unanswered for 60 s, as in 0.4.0 | 22 s and 30 s; then every 3 to 8 s |
| Shares follow speed; urgent copies from a donor of less capacity | Fired 5 times on set 2 | | Not measured alone. The moves took 4, 14 and 18 s. |
| Witness timeouts, the handshake thread, kept heartbeat connections | Unit tests only | | Not measured |

*Small nodes* are three of 256 MiB on **one** core, with 25 million packets in each of four feeds (two are scans), 300,000 packets/s, and three analysts in closed loops. A probe repeats `level=27&index=open`, which takes 1.4 s alone.
0.4.0 answered 1 of 14 probes even without a restart, so the rebuild is not the cause: five levels, each for a batch and for two frontiers, shared the core until all were older than 5 s and were discarded.
With twelve analysts, no version answers.

## What failed

| Option or guess | Outcome |
|---|---|
| **A rebuilding owner withholds credit** ([overload-credit.patch](overload-credit.patch)) | It ends the loop of dropped deliveries and further rebuilds: none after second 9 in one run, against thousands per second throughout without it. But one successor with 45% steal then held up all feeds for up to 20 s, and packets stayed unacknowledged in 3 of 5 runs, one of them at a rate that 0.4.0 carried. Reverted: a late query loses nothing. Apply it only once such a node sheds its tiles within about 2 s. |
| Slow after three samples under a third of the median, with a delay of 0.15 s | It relieved 5 to 7 nodes that were 20% busy, at the cost of rebuilds of 10 s, and used up the limit of a quarter before the confined nodes needed it. |
| "Whatever starves a loop starves the workers first" | True of confinement, false of steal. One thread at 55% of its speed saturates while eight workers are half idle. |
| Feed the load controller during a rebuild, with utilizations discounted by CPU time per tile | A rebuilding node then seems to have room. Three nodes on one core moved tiles every 20 s. Deleted. |
| CPU time only of finished jobs | One long job, such as parsing a label table, made a healthy node slow. A tester found it on main. |
| Speed per weight, without a limit | A reviewer saw that a high configured weight on equal hardware made a node slow. |
| Only the publisher judges | A throttled publisher took 1.1 s per sample and 0.9 s to commit. |
| A tolerance for the controller's short window | It relieved a node at 58% utilization. |

## What remains

| Required | State | Next step |
|---|---|---|
| Two confined machines at 2 billion/s: 3 s, timely after 10 s | Not met: 7.9 s at 1 billion on poor machines. The final code has not run at 2 billion. | Measure on a good set. Detection now takes 1 s; the rest is two overlapping rebuilds on tile loops that run 60 to 75% of the time. **Shard the tile loop by feed.** |
| A quarter at half speed, or a poor set | Not met. The one run preceded the rule for shares: a node at 99% kept its tiles for 40 s. | The planned move copies through the saturated donor's tile loop. Move its tiles to their standbys, which have the layers, without preparation. Then apply the credit patch. |
| All servers restart | Not tried | |
| 400 overloaded nodes | Not run. Three possible causes of mark-downs are removed; which one fired is unknown. | Run `test_400_overloaded_nodes_keep_their_goodput`. A mark-down by silent witnesses, and an observer that marks itself down, are unchanged. |
| Level 27 within 15 s of a restart of small nodes | Not met: 22 to 30 s, which is the rebuild on one core | A fixed share for rebuilds. A queued job or `WeightedSemaphore` waiter keeps its background priority when a query joins it. The publisher's rounds and `now` still overlap: on set 1, 120 shards ran per node, and about half were cancelled. |
| Bounded shard admission; cancellable semaphores and fetches; an early 429 instead of 30 s | Not begun. `EvaluationThrottle` is still there. | |

A hypervisor that charges stolen time as CPU time hides a low speed. Such a node counts as busy, so it loses its share to the load controller, and its roles only at a delay of 3 s, where 0.4.0 needed 0.4 s.
