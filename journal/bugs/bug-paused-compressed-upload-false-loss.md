# A paused upload of a compressed file was a false loss

- **Found by:** an independent tester (a model).
- **Symptom:** All packets of a followed `.pcap.gz` counted, and the feed stated an unknown loss.
- **Cause:** A compressed file was read after 1 s without a write, and its truncation was deferred only while its original was listed.
- **Fix:** An unreadable compressed file is deferred for an hour while inotify shows a write without a close, and otherwise for 20 s or until a later file appears. Later files wait up to 20 s, which keeps the order. Its deletion is a loss.
- **Tests:** `test_paused_upload_of_a_compressed_capture_is_no_loss`, `test_abandoned_upload_of_a_compressed_capture_is_one_loss`.
- **Cost:** The loss of a damaged newest file is stated up to 20 s later. An upload from another host, or one that reopens the file, looks abandoned after that time.
