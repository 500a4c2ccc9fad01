# One definition of an interval, and a clock that no single node decides

## Problem

Nine reports of 0.4.0 had two causes. An interval was cut by its cutter's own clock, one second after its end, from whatever had committed. And every node
believed its own wall clock when it stamped a frame, resolved `-5s` or ended a lost period. Three earlier fixes had each handled one consequence of a
wrong clock inside the cutter, and the promise check had been loosened for a fourth.

## Options

Only the chosen ones were built; the others were rejected by reasoning, so they have no numbers.

| Option | Verdict |
|---|---|
| The cutter closes a time at each leader, which then stamps nothing earlier | A cutter whose clock is a month ahead would freeze every feed for a month. The floor is also lost in a failover, so late frames remain. |
| The cutter follows the leaders' clocks instead of its own | One leader that is a day behind stops all intervals, unless there is a timeout, and then its frames are always late. It leaves the 400 for relative times. |
| Read the time from etcd | etcd states no time, and is not on the path of a batch. |
| **The median of five neighbours' clocks, kept as offsets from the boot time** | Chosen. One node's step moves no stamp, so intervals, relative times, lost periods and retention need no case for it. It costs four small calls per node and second. |
| Put the readings into heartbeats | Two successors only, and they would couple the clock to the failure detector. |
| A process-wide correction inside `get_unix_micros` | Fewer edits, but simulated nodes share one process. |

A median cannot help a single node, or an NTP server that misleads all of them. For those:

| After a backward step | Verdict |
|---|---|
| Repeat the intervals (0.4.0) | Evaluated steps change. |
| Wait for the clock | No peak or gauge for the length of the step. |
| **Cut at half speed, up to 10 minutes; beyond that, restart at the new time** | Chosen. Alerts continue every 10 s. A day at half speed would label two days wrongly, so a large step is taken for a correction. |

For a slow commit, the tail now has the time of the oldest uncommitted record, and the cutter waits 2.5 s for it. Waiting for ever would let one full disk
stop the alerts of all feeds. After that the two stores differ: rollups add up, so late frames get further rollups at their own times, and a report equals its
range again. Peaks do not add up, so their interval stays as it is, and the later peak's `from` is extended to its first frame.

## Wrong guesses

- Readings first expired after 10 s. A node with a wrong clock would then have used it directly after every partition or pause. They now last until newer ones replace them.
- A frame first waited for all peers after a step of its leader's clock. With one paused peer, each step cost the 250 ms timeout, and a test of 740 steps took 200 s. A majority now suffices.
- I wanted to treat every rollup that expires out of order as a lost period. A late ranking is retained after its interval has expired, so ordinary overload would have made every report inexact.
  Only times after the recorder's position are treated so.

## What a tester found in the first version

- With two nodes up, a restarted node had no history and took the earlier clock, although its own was right: a regression. A peer now also states the time that it last saw a majority for.
- A poll that failed counted as a confirmation, so the first node of a cold start could stamp with its own clock. It now waits up to 3 s for a majority, and so do the publisher and the cutters.
- A backup's times still came from the host's clock, so its lost period no longer matched the frames.
- A divided interval had the prefix peaks of its larger part, as exact. Evaluating the whole interval again would cost 720 scans after an hour's outage of one feed, so a further part adds the stored bounds instead.

A later tester showed that neighbours by id [share a host](bugs/bug-one-host-clock-expires-packets.md). A node now reads up to eight clocks, spread over the zones and hosts.

## What remains

If most clocks are wrong, frames stand still after the correction, and a report follows arrival while a range follows the stamps. A step back by over 10 minutes onto recorded times repeats
intervals. A forced takeover after most clocks were ahead can end its lost period too early.
