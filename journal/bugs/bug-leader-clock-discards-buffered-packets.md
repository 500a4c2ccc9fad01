# A collector discarded its buffer if the next leader's clock was behind

- **Found by:** an independent tester (a model).
- **Symptom:** 8,500 of 15,000 spooled packets were discarded. For the same reason, consecutive piped captures of the last minute lost 1 to 4 ms at each boundary.
- **Cause:** Periods were converted by the collectors' offsets to their leaders, even on one host.
- **Fix:** An offset names its clock by the host's name and boot id. Periods of one clock are not converted. A pipe of that host that has reached its end is compared by its keys.
- **Tests:** `OffsetsToTwoLeadersDoNotShiftOneClock`, `test_recent_saved_captures_that_share_a_microsecond_lose_nothing`.
- **Cost:** 9 bytes for each live entry. Between two hosts, or across a reboot, a leader's skew still discards packets, with a stated loss.
