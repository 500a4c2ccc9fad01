# Each log stores the periods that it may have lost

## Problem

Only `recover --restore` stored [a lost period](disks-that-missed-a-restore.md#the-lost-period), one for the whole cluster. After `--accept-data-loss` or a forced
takeover, a range that had been answered as sealed with 131,072 packets was answered as sealed with none. A restore of snapshots of different times did
the same for the feeds on the earlier ones, because the period began after the newest record of any log.

## Where a period begins

Only the feed's last kept frame is a safe start. The difficulty is the idle feed: if it never had a frame, its period is all of the past. I compared these by reasoning.

| Evidence that the feed was idle | Verdict |
|---|---|
| The publisher's rollbacks | They end at what the publisher had seen, and its records can be lost too. |
| `is_silent` in the last frontier, with a watermark at the kept end | My first plan, and wrong. Two hosts die with the only copies of a frame; the publisher runs for another hour and marks the feed as silent. |
| The time of the last confirmed poll in each watermark, from a leader without pending records | Sound, but not built: a field per feed in every record, and a search of the publisher's log per query, for procedures that follow a disaster. |
| Later records of other logs on the disks of the feed's newest segment | **Chosen for a restore** with at most one missing disk. Those disks were copied after that record, and a commit needs two of them. A feed that had a frame in the preceding minute begins at that frame, since others may have been in flight. |
| None | **Chosen otherwise.** The surviving disk may have left the group long before. |

A feed that is lost as a whole has no log to store a period. The cluster's period remains for it, and applies to `feeds=all` and to feeds that are added
later. It now begins at the publisher's last kept record, because an added feed accepts no frame before a record lists it.

## Where it is stored

| Option | Verdict |
|---|---|
| In the truncation | A later `recover` rebuilds the heads without truncations, so the wrong answer would return. |
| In etcd's history, which the disks save | A forced takeover would have to write a second key, and every node would have to see it before the log answers. |
| **In the head and the tail, repeated by each segment header** | Chosen. A query reads the tails anyway. A forced takeover rolls once, since its first segment is created before the loss is known. |

At most 32 periods are kept; the oldest two are then joined.

## Cost and limits

- After an accepted loss, an idle feed makes every `feeds=all` range since its last frame 410. The message names the feeds, so that the analyst can leave them out.
- A period ends by the clock of the takeover, or by the later of `recover`'s clock and the newest kept record. A lost leader whose clock was ahead by more than the outage had frames after that.
- Snapshots of running nodes can lack a frame that was in flight at that moment in a feed that had been idle for a minute. A backup of stopped nodes cannot.

All four tests of `test_lost_periods.py` fail without the change.
