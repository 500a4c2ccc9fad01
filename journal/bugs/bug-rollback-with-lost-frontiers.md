# A rollback went unnoticed if the publisher's log was cut back too

- **Found by** an independent tester (a model).
- **Symptom:** after a forced takeover of a feed and the publisher, or `recover --accept-data-loss`, a cursor got 400 and later skipped the replacing windows. `at=TIME` changed, also if only the publisher's log was cut back.
- **Cause:** the only evidence of a rollback was the watermark in the last frontier, which was lost too. Cursors held frontier versions, which were then reused.
- **Fix:** a log's head lists each takeover or recovery that may have lost its end (`LogTruncation`). After one of its own log, the publisher treats every watermark as a lower bound, and records a rollback without an upper end for each feed that has a later truncation. A cursor ahead of such a frontier gets 503, times in the lost part get 410, and a cursor's third field is the feed's epoch.
- **Test:** `test_takeover_that_cuts_back_the_publishers_log`, `test_recovery_from_an_old_disk_rewinds_a_cursor_of_a_lost_rollback`.
- **Cost:** new fields in the log head, the tail and publisher record 2. Nothing proves that such a takeover lost nothing, so even then those times get 410, as does a cursor beyond the kept windows that a program builds without the third field.
- **Open:** a restored backup of all disks and etcd is byte for byte a restart, so the cluster cannot tell a later cursor from one of its own. Only a fingerprint of the last window in every cursor could, which would change the documented text of cursors. `test_cursor_from_after_a_restored_backup_skips_no_window`.
