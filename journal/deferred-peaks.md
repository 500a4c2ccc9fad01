# Deferred intervals, and gauges in the frontier

## Problem

Three known issues lost an incident's peak, and the alert for the first could not fire:

- An interval that failed for 10 s, or that ingest had overtaken, was skipped for good. It stayed in `skipped_intervals` for 60 s, and the alert needed 5 minutes.
- An interval in which a feed's sampling rate changed had no packet counts.
- Each node selected the last minute's intervals by wall time. After two fixes for clock steps, a node that was not scraped before the step still missed a peak.

To reproduce the first on real nodes, `test_deferred_peaks.py` pauses etcd and the publisher, and sends a scan of 2^20 destinations and then 2^28 packets. One run each:

| | Largest `max_fan_out` gauge in the 25 s after the pause | `skipped_peak_cuts` then |
|---|---|---|
| 0.3.0 | 1 | 1 |
| Now | 1,048,576, after 0.6 s | 0 |

## Skipped intervals

| Option | Verdict |
|---|---|
| Never skip | Not built. A late interval is read from the log, which costs more than its layers, so at full rate the recorder might never catch up. One unreadable interval would stop all later ones. |
| Evaluate at query time | Not built. It reaches no gauge, and the result expires with the packets. |
| Append the late result to the same index | Each one is out of order and needs a link, so reads grow linearly with them. |
| List the pending intervals in every record | An hour of overload with 64 feeds has 46,000 ranges. |
| **A queue in the log, and a second index** | Chosen |

The record that skips an interval stores its cut. The frontier has only the queue's two ends, and the search for archived windows finds the record of its head. The late result
and the new head commit in one record, so a successor neither repeats nor omits one. A history adds the second index to the first and subtracts its cuts from the skipped ones.

The evaluator has its own principal, and starts no interval while the recorder is late. One that keeps failing moves to the end of the queue, so that an unreachable feed
blocks no other interval. Expired or rolled-back packets, and 30 s of `data_loss`, abandon it.

**Cost:** a history step can change once per skipped interval. While the recorder stays late, the queue only grows. What draining it costs ingest at the full rate was not measured.

## Gauges

The design study (a model) proposed that the publisher keep the last minute by monotonic time, and that a successor initialize it by wall time. That still loses a peak if a
failover follows a clock step. The frontier now has the seven maxima, and a successor keeps them for one more minute, so no wall clock is involved. A scrape reads no record.

**Cost:** about 30 bytes per frontier, and up to 12 records in the minute after traffic ends. After a failover a peak can stay for two minutes, and a cluster
that was stopped shows its last peaks for a minute after the restart. Each further failover in that minute renews them.

## Rate changes

A checkpoint has the offset at which its rate began, so a window is split from its end backward with one metadata read per change. A cut has one range per feed, so a
feed that returns to an earlier rate needs another cut. The ranked values are lower bounds, as for feeds of different rates.
