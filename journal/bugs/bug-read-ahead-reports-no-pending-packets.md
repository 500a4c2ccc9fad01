# Progress showed `0 pending` while a pipe was read ahead

- **Found by:** an independent tester (a model).
- **Symptom:** in an outage before a pipe's first packet, a collector without a spool held 500,000 packets and printed `0 pending`. This was a regression of a97c182.
- **Cause:** `InputCollector::get_status()` had neither the first read nor the bytes of `ReadAheadBuffer`.
- **Fix:** the first read counts as pending. The progress line and the error at an exit give the undecoded bytes.
- **Test:** `test_progress_and_error_state_what_a_pipe_has_read_ahead` in `tests/system/test_interrupted_lookups.py`.
- **Cost:** none. The buffer is given in bytes, because counting its packets would mean decoding them twice.
