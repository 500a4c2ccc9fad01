# `backup --prune` deleted files of other programs, and the backup of another cluster

- **Found by** an independent tester (a model).
- **Symptom:** `audit/sshd.jsonl` was deleted. After "Start again with an empty cluster", a backup of 212 bytes deleted every earlier manifest and record.
- **Cause:** files were selected by their extension, and a manifest named no cluster.
- **Fix:** only whole names of the backup's own forms count. A directory with a foreign `credentials.json` or `partial.json`, or with the manifests of another cluster, is refused. See [backup-identity.md](../backup-identity.md).
- **Test:** `test_backup_changes_no_file_of_another_program` in `tests/system/recovery/test_backup_safety.py`. `test_backup_refuses_the_directory_of_another_cluster_with_the_same_key` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** manifest format 2 at feature version 5.
