# A followed file that ended within a record was never a loss

- **Found by:** an independent tester (a model).
- **Symptom:** 700 of 6,000 packets were missing, with only a warning.
- **Cause:** `finish_file()` ignored `is_truncated`.
- **Fix:** If the longest version of the last capture is truncated, the time until the next one is unobserved. A truncated late upload is an unknown loss 20 s after its writer has closed it, or at a stop.
- **Tests:** `test_file_that_ends_within_a_record_precedes_a_gap`, `test_late_upload_that_ends_within_a_record_is_a_loss`.
- **Cost:** A mirror that uploads the next capture before the rest of the previous one states a gap that is later filled.
