# A truncated late upload was no loss after a restart of its follower

- **Found by:** independent testers (models).
- **Symptom:** The upload was open at a stop, or the follower crashed within 20 s. Its missing end was stated nowhere. The same held for an upload while no follower ran.
- **Cause:** Only the follower's memory knew that later packets had preceded the file, and the next run skipped it unread.
- **Fix:** The ledger marks a late upload with its first records. Every run reads such a file to its end, and states one loss once it has been truncated and idle for 20 s.
- **Test:** `test_truncated_late_upload_is_a_loss_after_a_restart`.
- **Cost:** Uncompressed late uploads are read again at each start. If such a file is deleted before the next run, or was uploaded compressed and its follower crashes within 20 s, its loss is still not stated.
