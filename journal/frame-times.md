# A frame's time after most clocks step back

## Problem

[The cluster's clock](cluster-clock.md) left three wrong answers: a range lacked the packets after a correction, a lost period ended too early, and a large step changed reports.
Ranges used the records' times, which never decrease, and reports used the arrival.

## What no design can have

Let a feed have frames at 12:00 and 12:10, and let the range from 12:00 to 12:05 be answered as sealed. The clock is set to 12:01, and a frame arrives.
If the range gets it, a sealed answer changes. If not, the range of its arrival lacks it. The nodes cannot know which of the two clocks was right. So one of the answers must be refused or marked.

## Options

Only the chosen one was built. The others were rejected by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| A cluster time that never decreases, at half speed after a step | All answers agree, but a clock that was a year ahead for a second mislabels two years. |
| A cluster time that returns only to unused times | Each leader would need all used periods before it stamps a frame, and etcd is not on a batch's path. A busy cluster has no unused times, so it is the first option there. |
| Move the future frames back to the time of the correction | One wrong backward step would relabel a day of right frames. |
| Several windows per feed in a range | Exact, but a cut has one range per feed in every evaluator and format. |
| **The checkpoint has the frame's own time, and the steps** | Chosen. The log's format and index are unchanged, and a feed without a step has no further byte or read. |

The steps divide a log into runs, in each of which time increases. While the records' time stands still, a boundary is a binary search over sequence numbers.

- A range has the frames of its time from every run, or gets 410 if those are not consecutive.
- A report equals that range, or has `lost_periods`. The rollups store each pair of an interval and the other times of its frames. A report that contains both, or neither, is right and says nothing.
- A clock that was behind and returns, as after a boot without a battery, would have made every range across it 410. The leader sees the forward step against its boot time, and those frames then count at the time of that step.

## The end of a lost period

| Source of the future time | Verdict |
|---|---|
| The publisher's rollback, at the time of a query | Built first. The test failed: the publisher had written a record at the future time, but had not polled the feed since its frames. |
| The first stored frontier whose watermark precedes the takeover | After a restore, the first record can precede the first poll, which would refuse the first new frames. |
| **The time of the publisher's last record, passed on with the clock polls** | Chosen. The takeover stores it as a second lost period, so reports state it too. |

The clock was ahead for no longer than has passed since the last kept frame, which bounds that period.

## What remains

- A sealed range without a frame of the first pass changes when the second pass adds frames. The reported bug requires that, since such a range is the one that lacked its packets.
- If clocks were ahead for long on a busy cluster, ranges that end within the repeated time get 410.
- A step of at most 5 s only stops a feed's time. Windows and `at=TIME` keep the records' times. Peaks of addresses can repeat an interval after a step of over 10 minutes.
- A feed that was added while the publisher's time was ahead is in the earlier ranges of `feeds=all` only while it is reachable. An error would fail every old range while any newer feed is down.
- `recover --accept-data-loss` begins a lost period at the last kept frame. If that has a future time, and the correction is among the lost frames, the period omits the frames after the correction. It cannot tell that from its own clock being behind.
