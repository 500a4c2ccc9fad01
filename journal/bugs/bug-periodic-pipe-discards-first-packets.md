# A short pipe that continued periodic traffic discarded its first packets

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** 1,100 of 1,800 packets were a stated loss, for 1,000 hosts that each send every 500 ms with a constant IP id.
- **Cause:** The predecessor's last packets appeared after one period, like those of a second capture. The search excludes that by their next occurrence, but the pipe ended before it.
- **Fix:** The sample's older keys recur earlier, so they decide. `TailSearch::recurs_after()` rejects a delay if at least 4 of them are due after twice that delay, and each occurs then, and only at its multiples. It applies only where nothing else shows a second capture.
- **Failed:** Without the condition of the multiples, 200 flows that each recur within 20 ms passed as periodic, and 3,000 packets counted twice in `SwappedPairHidesNoRepetitionOfRecurringHashes`.
- **Test:** `test_next_pipe_of_periodic_traffic_loses_nothing`, and the opposite `test_short_second_capture_of_periodic_traffic_adds_no_duplicate`.
- **Cost:** A short second capture of only periodic traffic counts twice if it begins after the first one's end, and its delay is within 25 ms of the period. Its bytes equal those of a continuation, and a longer one was already sent.
