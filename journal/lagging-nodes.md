# Relieving slow nodes without cooldowns

## Problem

The overload detector protected every node for 5 to 160 s after any overload, and for 15 s after a failure. So a node with a slow link or disk kept its roles, and at full size a machine with 50% steal kept its tiles for 26 s.
Its planned moves took 9 s, because the receivers copied through its own loops. In a later run, a machine lost half of its processors and was relieved after 4 s. Meanwhile queries waited for it as a leader and a reducer, which no hedge replaces.

## What changed

| Change | Evidence |
|---|---|
| **A loaded node below 70% of the median speed is *lagging*:** it loses its logs and most coordination, and keeps its tiles | The threshold comes from that later run: the failing node had about 57% of the median speed at 82% utilization, and two always slow ones 70% at 50%. A takeover takes 0.1 s. Locally, a stalled node lost its feed after about 1.3 s. At full size, six nodes lagged in 45 s, all with stolen processors, and none flapped. That run was timely, but also had other changes and faster machines. |
| Only a node's own rebuild excuses its delay, up to 3 s. The cooldowns, `takeover_end_time` and the 15 s are deleted. | Unit tests. A run at full size had one overload, one smaller share, and no cascade. |
| A stalled process is slow, whatever its workers show | Three stalled nodes of eight lose their tiles within 10 s. Before, they counted as a shared delay. |
| A saturated node below half speed is overloaded instead of getting a smaller share | Locally, the share fell to 30%, the move made the node late, and it was overloaded 1 s later. The second move's rebuild took 3.6 s. The new rule has only a unit test. |
| Receivers copy from the standbys first. A slow donor becomes no standby, and gets no new ones. | A local move of 664 tiles took 1.5 s. Not measured alone. |
| Standbys no longer defer hedges or their own catching up | Not measured alone |
| Three nodes have room for a slow one's tiles up to 70% utilization, instead of 53% | Unit test |
| The reference weight is the median speed divided by the median speed per weight | Unit test: equal machines, of which half have four times the weight |

The mark is a value of `load_percent`, so the placement's format is unchanged.

Two machines confined to one core, 4 s apart, at 2 billion packets/s (76c2e756, one run) were relieved after 1.2 and 1.1 s. **The limit of 3 s is still missed:** the rebuilds took 8.5 s and queries 12 s, with 209 refusals,
because reads of parity waited for a third, lagging node.

## What failed

| Option | Outcome |
|---|---|
| **An overloaded node returns with its previous share,** instead of 15% | Three tests of settling failed, with up to 48 moves in 200 s: in a busy cluster, the node was saturated again after each return. Reverted. |
| No limit at all in place of the cooldown | 400 nodes made 45 to 56 moves in 200 s. Each overload discards the load controller's samples, so returned nodes stayed at 15% and the others saturated. A token bucket now bounds overloads at a normal speed. |
| Any feed that came from a late node excuses a delay | With 64 feeds, that protected nearly every node. Only a feed of twice a node's mean traffic does. |
| Substitutes for a shard that a saturated node refuses, also without mirrors | Reverted: an evaluation that a node without free memory must refuse then waited for its substitutes (`NodeWithoutFreeMemoryAdmitsOnlyItsOldestEvaluation`). With mirrors it is on. |
| Moving tiles to their own standbys, without a copy | Not built: the standbys may be slow too, and without [mirrors](part-mirrors.md) they would scan the tails. |

With cells and 400 nodes at 56% utilization, six of eight seeds now settle. The other two make 5 moves in 200 s, where the limit is 3. Before, none of three did.
