# An audit log above 2 GiB made every backup unrestorable

- **Found by** an independent tester (a model).
- **Symptom:** `backup` exited with 0, and `restore` called the audit file damaged.
- **Cause:** both held the whole log in one string, and only the reader had a limit.
- **Fix:** the records are streamed. From format 2 they are split into files of about 9 MiB at records that their hash selects, so later backups share most files.
- **Test:** `BackupAuditTest` in `tests/unit/server/backup_test.cc` covers the streaming and the sharing. Only the tester's script reaches 2 GiB.
- **Cost:** each backup still downloads all records.
