# After a backward clock step, a restart of the follower stated a false loss

- **Found by:** an independent tester (a model). It is a regression of 116db26a.
- **Symptom:** One unknown loss, although all packets arrived, if the running capture's file ended within a record and was idle at the restart.
- **Cause:** `record_late_upload()` marked every file that began before an earlier followed file.
- **Fix:** A file is not marked if it was created at most 2 s after its first packet and before that other file's first packet, and its first packet does not follow its change time. A late upload is created after its successor has begun.
- **Test:** `test_buffered_capture_is_no_loss_after_a_restart` in `tests/system/collector_files`.
- **Limits:** The false loss remains without birth times, or with the timestamps of another clock. The tester's script has timestamps of 2023, so it stays in `tests/known_issues`.
  Only file names and the order of two creations distinguish it from `test_truncated_late_upload_is_a_loss_after_a_restart`. A rule by names was rejected, because it would hide real losses in a ring.
- **Cost:** A truncated late upload is not marked if its host's clock is ahead by the upload's delay, within 2 s. Its loss is then stated only if the follower keeps running.
