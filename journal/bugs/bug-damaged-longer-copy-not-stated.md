# A damaged compressed capture was stated as 1 µs if the feed had its beginning

- **Found by:** an independent tester (a model).
- **Symptom:** 54,000 of 66,000 packets were missing.
- **Cause:** An equal first packet was taken as proof of a copy.
- **Fix:** It is a loss, unless its readable part is no longer than what was collected, and its original, its size or an earlier compressed version shows that it is a copy.
- **Tests:** `test_damaged_longer_version_of_a_collected_capture_is_a_loss`.
- **Cost:** A damaged true copy whose original is gone can be a false loss.
