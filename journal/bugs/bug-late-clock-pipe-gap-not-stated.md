# A live pipe whose timestamps were over a minute old never stated a gap

- **Found by:** an independent tester (a model).
- **Symptom:** 6 s between two pipes were not unobserved.
- **Cause:** Only the age of the first packet made a pipe a running one.
- **Fix:** `PaceDetector` also recognizes a pipe whose timestamps advance as fast as they arrive, for 500 ms. Its pauses, and the time until the next stream, are unobserved.
- **Tests:** `test_gap_after_a_running_capture_with_a_late_clock_is_unobserved`.
- **Cost:** A saved capture that is piped within 10% of its own pace counts as running. The ambiguous packets of such a pipe are still refused instead of discarded.
