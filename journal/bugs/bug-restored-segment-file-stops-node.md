# A segment file copied to a running node made it exit

- **Found by** an independent tester (a model).
- **Symptom:** repair failed with "File exists", which counted as a disk failure.
- **Cause:** the store had not loaded the file, and created the segment with `O_EXCL`.
- **Fix:** repair replaces the unknown file. A file that another program has deleted counts as corrupt (by reading; it has no test). The `data_loss` message says to restart the node.
- **Test:** `tests/system/storage/test_foreign_files.py`.
- **Cost:** one `unlink` for each new file.
