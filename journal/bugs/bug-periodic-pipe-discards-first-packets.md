# A short pipe that continues periodic traffic discards its first packets

This bug is open. Its fix was reverted, because it brought a silent double count back.

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 1,100 of 1,800 packets are a stated loss, for 1,000 hosts that each send every 500 ms with a constant IP id.
- **Cause:** The predecessor's last packets appear after one period, like those of a second capture. The search excludes that by their next occurrence, but the pipe ends before it.
- **Test:** `test_next_pipe_of_periodic_traffic_loses_nothing` in `tests/known_issues`.

| Attempt | Result |
|---|---|
| Reject a delay if the sample's older keys also occur after twice that delay | 200 flows that each recur within 20 ms passed as periodic, and 3,000 packets counted twice in `SwappedPairHidesNoRepetitionOfRecurringHashes`. |
| Also require that those keys occur only at its multiples (e40a1511) | The test passed, and so did 2,000 seeds of `HandoverPropertyTest`. But a tester added 300 distinct packets to the predecessor's last 300 ms, and made the second path one period longer: 22,400 packets for 21,100, without a loss. 18 of its 60 exact continuations still lost packets. |

No rule on the stored sample can work. If a successor is shorter than two periods, the predecessor's last packets occur in it once. They are either periodic packets of a continuation,
or distinct packets of a second capture, and only their occurrences one period before the predecessor's end tell which. The sample has those only within its last 256 to 511 keys.
A fix must keep 750 ms of keys in each running collector, and search them at every commit.

**Cost.** None: the change was reverted.
