# `recover --dry-run` deleted files

- **Found by** an independent tester (a model), on a directory of 0.1.0.
- **Symptom:** a `.spare` file was gone. It held no data that the cluster reads.
- **Cause:** the scan opens the segment store, which deletes spare files and unfinished replacements.
- **Fix:** the scan keeps both. The node's next start deletes them.
- **Test:** `test_dry_run_deletes_no_file`.
- **Cost:** none.
