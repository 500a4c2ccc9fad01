# Other decoding options count a capture again

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart with `--decapsulate`, collected files count twice; with `--mtu`, they are false losses.
- **Cause (by reading):** Cursors digest decoded headers and do not record the decoding options.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `test_capture_counts_once_after_a_decoding_option_changes` is expected to fail.
