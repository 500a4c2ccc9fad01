# A paused upload of a compressed file is a false loss

- **Found by:** an independent tester (a model).
- **Symptom:** All packets of a followed `.pcap.gz` count, and the feed states an unknown loss.
- **Cause (by reading):** A compressed file is read after 1 s without a write, and its truncation is deferred only while its original is listed.
- **Fix:** open. None was attempted, for lack of time.
- **Test:** `test_paused_upload_of_a_compressed_capture_is_no_loss` is expected to fail.
