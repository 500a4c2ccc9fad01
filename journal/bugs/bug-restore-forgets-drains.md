# A restore forgot drains

- **Found by** an independent tester (a model).
- **Symptom:** a drained node was a `down` member, and used up the one disk that `recover` tolerates.
- **Cause:** the manifest had no drains.
- **Fix:** format 2 has them. A draining node stays so, gets no data, and is no missing disk.
- **Test:** `test_drained_nodes_block_no_backup_and_stay_drained` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** none.
