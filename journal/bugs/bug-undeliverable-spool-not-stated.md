# Delivering a spool stated no loss for frames that could not be sent

- **Found by** an independent tester (a model).
- **Symptom:** exit status 0 with 300 or 5,000 packets missing.
- **Cause:** the loss waited for a later frame. A capture file's run did not send the spool first.
- **Fix:** a last unreadable frame becomes one `other` header that carries the loss, and a gap in the indexes is stated too. Every run sends the spool first. Intact frames are [delivered](bug-k15-displaced-spool-frames.md).
- **Test:** `SpoolTest.DamagedLastFrameIsStatedOnceWithoutNewInput`, `SpoolTest.DeletedFrameIsStatedAsLost`, `test_collector_spools_before_its_lookups_succeed`.
- **Cost:** a file's run with `--spool-dir` now needs the directory's lock.
