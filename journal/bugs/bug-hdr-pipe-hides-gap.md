# A killed `.hdr` pipe hid the gap between two captures

- **Found by:** an independent tester (a model). It is a regression of 719d633d; a stopped pipe had it before.
- **Symptom:** 0.15 s of unobserved time instead of 6 s.
- **Cause:** An interrupted `.hdr` pipe counted as the last continuous input, although after a capture that has ended it states no gap before itself.
- **Fix:** The first such pipe after that capture is ignored, so its successor states the whole gap.
- **Test:** `test_interrupted_hdr_pipe_does_not_hide_the_gap_between_two_pipes`.
- **Cost:** That gap includes the pipe's own duration.
