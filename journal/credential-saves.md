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
