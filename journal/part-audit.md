# How parts are audited and repaired

## Problem

A cluster writes 76,000 parts/s. A node can return with an old or empty disk, and writers leave orphans. Manifests
are immutable, and etcd cannot take a write per part or per repair.

## Who knows where a part is

| Option | Outcome |
|---|---|
| Extents per (segment, slot) in etcd, as first planned | Not built. It fixes the groups per segment, but a writer must be free to send a late part anywhere. `recover` would have to rebuild the table. |
| The manifest's node, and a search for relocated parts (chosen) | Nothing to record or recover. A miss costs one round of requests per feed and level-27 window. |

The first reader reused a round for 2 s even when it then failed. A test that stopped two nodes just after a repair
got `unavailable` for a part that existed. A read that lacks three parts now asks again before it gives up.

## What a new leader reads

Without a record of earlier audits, each leader change would read the feed's whole history of manifests, and
leadership moves for load. A checkpoint in etcd or in the log would be a stored format and a write every few seconds.
Instead each audit request carries it, and the nodes keep it in memory. It names the holders' incarnations, so it
invalidates itself, and it is lost only in a restart, which requires a full visit anyway.

One cursor that restarts at the floor was the first design. A scrub that keeps finding corrupt parts would then
restart it before it reaches the newest frames. The ledger holds sets of ranges and visits them in rotation.

## One node down

Visiting all history whenever a node is briefly down would make a rolling restart read it twice per node. A settled
group tolerates two losses, so with one holder absent the status is known without a visit: degraded, and no node
critical. The second absent holder, or `repair_delay`, starts the visit.

## What the simulation found

No seed showed a wrong deletion. The first version failed in these ways:

| Finding | Fix |
|---|---|
| Healthy while a feed's first manifest, with a receipt from before a restart, was in flight. A third damaged disk then lost the frame. | Records in flight during any change keep the status unknown, also before the first manifest |
| `safe_to_stop` for a holder that only the leader could not reach, or that a late repair had just written to | No node is safe to stop while a group is unavailable |
| An orphan stayed when its node was absent during the visit, and the next leader adopted the checkpoint | A checkpoint ends where a holder's unseen parts begin |
| An orphan stayed when its node reported it while the new leader was adopting the checkpoint | Such reports lower the adopted checkpoint |

After these fixes, 12,000 seeds pass.

Accepted: a repair that a replaced leader has ordered can finish after the new leader's visit. The surplus copy stays
until the next visit or retention. Reporting every repair as a late write would double the visits of a repair.

## Cost to small and large clusters

An auditor contacts no node until it sees a manifest, or a node reports parts that nobody audits. Clusters of up to
four nodes and slow feeds therefore send nothing, and a 400-node cluster opens no connection for them.

On 28 nodes with 64 feeds, the first version sent 2,100 audit requests per second beside 950 frames, and a message cost
about 100 microseconds of kernel time there. It polled every 2 s, once more for each segment that had rolled, and once more
for each new floor. A batch now spans segments, a new floor starts the listing that was due anyway, and the interval grows
with the cluster. The cost is that a leader learns of a corrupt part later.

## 100,000 seeds

On `3d4ce7f`, five of twenty shares stopped at a failing seed, so about 85,000 seeds ran. Three showed
[a needed node as drained](bugs/bug-k1-drained-while-needed.md), and two [surplus manifest reads](bugs/bug-k22-surplus-manifest-reads.md).
