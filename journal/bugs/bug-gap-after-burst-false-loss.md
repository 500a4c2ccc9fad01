# Any pause after a deleted burst was a gap

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** On a quiet link, a restarted follower stated a loss if the last collected capture had one packet or one burst and was deleted.
- **Cause:** The longest pause within such a capture is about 0.
- **Fix:** For a capture of under 100 ms, a pause of 1 s or more since the previous capture is the measure.
- **Tests:** `test_gap_after_a_single_packet_is_compared_with_the_pause_before_it`.
- **Cost:** A real gap after such a capture is not stated if it is under four times that pause. A feed's first capture has no such pause, and keeps the old rule.
