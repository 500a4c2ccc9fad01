# Where the credential table is saved

## Problem

Once the promise check also changed credentials during faults, one slow disk stopped nearly all queries
of a healthy, idle cluster (seeds 613 and 614). Every node reported a tile rebuild.

## Diagnosis

The first guesses were wrong: a deadlock between scan slots, and log reads that wait for the slow disk.
The clue was that a tile handoff from the slow node timed out, although a handoff reads no file. So that
node's workers were blocked. Each credential change posted a job to them that took a mutex and called
`fsync` twice, at a higher priority than queries.

## Fix

The table is saved on its own thread, with at most one save queued. With one worker per node, seed 702
and six `slow_disk` rounds, the earlier code violated `recovery`, and the
new code finished. The audit log already had its own thread, and no other job on the workers calls
`fsync`.

The two now share one thread. A node confirms a change only after saving it, and saves once more at
shutdown, because stopping the thread discards its queue.

## A revoked token on a node that is marked down

Seeds 306 and 603 used a token within 3 s of a change, on a node whose fault had ended but which was
still marked down. The change was sent only to nodes that were up. The check was first widened to allow
that, which hid a real fault: such a node serves clients.

| Option | Outcome |
|---|---|
| Send the change to every node | Kept, but not enough: a node can reach clients and etcd and no peer. |
| A lease: refuse all tokens unless etcd confirmed the table recently | Not built: ingest must continue without etcd. |
| If a node does not confirm, respond only after it has had time to poll | Kept, with polls every 1 s instead of 3 s. |

The poll also missed its own bound: it slept 3 s after a request that could itself wait 3 s for a
timeout. Polls now start at a fixed rate.
