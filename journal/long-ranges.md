# Long time ranges are jobs

## Problem

A node held all layers of a cut at once, so a range was limited to two packets per byte of memory. At 2 billion packets/s, `from=-70s` got 413.
Unique links and fan-outs do not add across slices of time, so the range cannot be answered in slices.

## Options

Only the last was built; the others were compared by reasoning.

| Option | Verdict |
|---|---|
| Evaluate subsets of tiles one after the other | Memory is bounded for any length, but every pass decodes every part again, and an exchange needs each subset twice. |
| Evaluate ranges of sources, then of destinations | The same cost, and the filters would have to be merged with the user's. |
| A separate map-reduce with its own shuffle | A second evaluator, to which every later metric must be added as well |
| **Sum the range into spill files first, and run the ordinary evaluation on them** | Chosen. Queries, drill-downs, heat maps and exports needed no change. |

The sum is an external merge sort per feed, with a fan-in of 16. A layer holds fewer than 2^32 packets, so a run is a sequence of layers in key order.

## Decisions

- **The job's id is its principal.** My first plan matched the nodes' sums by their cut. An ordinary query with an equal range could then have read
  a job's layers from before a rollback, and a drill-down asks for single feeds. The principal already follows every call.
- **The coordinator polls.** One long call per node would have given no progress, and the evaluation's timeout would have restarted it. Polls also keep the
  nodes within two steps of each other, so that one scan of whole frames serves all owners, and a node that hears nothing for 20 s frees its files.
- **The placement is pinned** until one of its nodes is down, because a move would discard a sum. A survivor then loads only the tiles that it gains.
- **Jobs have their own spill directory object.** The shared one fills the disk up to half of the reserve, which stops ingest, and its failures move tiles.
- **202 is sent at once.** It first came after a second, which made the tests depend on the speed of the machine.

## Measured

Six nodes of 768 MiB on 8 cores, 2.63 billion `backbone` packets in 16 feeds, 152 million links, read from the parts:

| Query | CPU time per packet | Duration |
|---|---|---|
| Default, two runs | 4.6 and 4.4 ns | 2.5 and 2.3 s |
| `metrics=all` | 7.0 ns | 3.5 s |

No node exceeded 530 MiB. In `reference` at 45 million packets/s on 8 cores, one run each and without the oracle, a build that made every range a job ran 42 jobs of 0.5 to
1.3 billion packets back to back. It broke no time limit; the slowest query took 0.70 s, against 0.77 s without jobs. 200 million packets/s was not run.

Scans cost far more, since every packet is a link and the ranking needs a full exchange: one node of 192 MiB took 17 s for 149 million, within 168 MiB. It refused
about 280 million with 413, but only after 47 s, because the number of links is unknown until they are summed. On 52 nodes, a forced job equalled the direct evaluation.

## Limits

The indexes of the spilled runs stay in memory, at 0.13 bytes per link and a quarter of the budget. By calculation that is two hours at the full rate on 28 nodes of 16 GiB.
Spilling the index too would give about four times that. A filter or a drill-down sums all links first; applying it while loading would lift the limit for those.
