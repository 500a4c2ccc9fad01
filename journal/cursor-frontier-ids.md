# A follow cursor names its frontier

## Problem

After every disk returned to earlier bytes, a cursor from the abandoned history [got 200](bugs/bug-cursor-after-restored-backup.md) and skipped the replacing windows. The
cluster has no evidence of such a rollback. Only the client can hold some.

## Options

| Option | Verdict |
|---|---|
| A counter of restores | It is restored too. |
| A digest of each feed's last window | One more field and one log read per feed, and the window may have expired |
| A random id per publisher epoch, with a list of epochs in the frontier | Needs no read, but every record grows with every failover, or the list needs a limit. |
| The frontier's version and a random id | One read, and my first choice. But a mismatch says nothing about where the histories part. |
| **The frontier's time and a random id** | Chosen. The search by time finds the same frontier, or else the last one that both histories share. |

The last point decided it. The old advice was to restart with `from` at the time of the backup, and
[every recovery](recovery-truncations.md) now makes that time 410. So the refusal has to supply the cursor. That cursor is right if the new history's
records are later than the old cursor. The refusal itself depends on no clock.

`@TIME-ID` follows the level, so programs that skip the first item and split the others at `:` keep working.

## Cost

- 9 bytes per record and about 37 per cursor. A cursor of the current frontier needs no read; an older one needs the cached search of `at=TIME`.
- A forced takeover that cuts back only the publisher's log refuses a cursor that used to continue. Its replacement repeats windows.
- A cursor older than the summary retention cannot be checked and gets 410. The Python follower therefore takes the cursor of empty responses, as the command did.
- Cursors without a frontier stay unchecked, so the epochs of [rollbacks](bugs/bug-follow-cursor-after-rollback.md) remain.

## Two restores

"The last one that both histories share" was wrong. An independent tester (a model) restored an older backup, followed, and restored the newer one. The last frontier before
the cursor's time was then on the other branch, and the replacement skipped three windows.

The cursor already holds the evidence: every restore adds a rollback to each feed, and the cursor has the epoch of the last. The frontier that the search finds counts as shared only if
the rollbacks agree; otherwise the feed repeats from its retention floor. My first version used index 0, whose deletion would have blocked the replacement. A lineage in the frontier's id would prove the same with a new format. Carrying the point of divergence
would repeat less, but lengthens every cursor for a rare case. Two rollbacks without `recover` leave no such evidence.

## Two rollbacks without `recover`

I reproduced that case with real processes: snapshots after 1 and 3 windows, a rollback to the first, a cursor after two other windows, and a rollback to the second. The
replacement cursor skipped windows 1 and 2. The second snapshot has the same bytes whether or not the cursor descends from it, so the cursor must carry the evidence.

| Option | Verdict |
|---|---|
| Repeat from the retention floor after every mismatch | Correct, but the ordinary restore of last night's backup would repeat everything. |
| An id per publisher epoch, and that of its parent | Proves one step. Two failovers after a backup would repeat everything. |
| The ancestors at doubling distances | Grows with the history, and needs a read for each. |
| **The times at which the cursor's history was not running** | Chosen |

Only one history runs at a time. So a record that the search finds is an ancestor of the cursor unless its time lies in such an outage; the search then repeats from the outage's
start. A publisher states an outage only if its log was cut back, or if its process started after the last record (with 10 s for clock errors): an older process would have noticed a rollback. Ordinary failovers therefore use
no entry. A frontier keeps four, and joins the oldest two, which can only repeat more.

**Cost:** 34 to 136 characters per cursor, and up to 80 bytes per record. The replacement still trusts that the clocks did not go back between the histories, so the comparison of rollbacks stays. A snapshot that includes the
memory of the running publisher begins no outage.
