# A restarted replacement stopped all writes of a node

- **Found by** a review (a model) of the code that replaces a corrupt copy.
- **Symptom:** when an interrupted replacement began again, the node logged `pwritev: Invalid argument` and refused writes until its restart.
- **Cause:** the writer kept the partial last page of the discarded file, so the first direct write to the new file was unaligned.
- **Fix:** creating a file clears the partial page.
- **Test:** `SegmentStoreTest.InterruptedReplacementCanStartAgain`.
- **Cost:** none.
- **Independent check (a model):** the test fails without the fix.
