# Only the first followed file that began with zeros was a loss

- **Found by:** an independent tester (a model).
- **Symptom:** 2,000 packets of two files were missing, with one unknown loss.
- **Cause:** A refusal was identified by the first 4,096 bytes alone.
- **Fix:** An invalid file must also have the same inode, or the same size and last 4,096 bytes. A repeated refusal still leaves a gap.
- **Tests:** `test_each_file_that_begins_with_zeros_is_one_loss`.
- **Cost:** One more mark in the ledger for each invalid file.
