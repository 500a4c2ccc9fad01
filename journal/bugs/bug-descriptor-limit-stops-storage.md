# A lack of descriptors counted as a failed disk

- **Found by** an independent tester (a model).
- **Symptom:** after idle connections had taken all descriptors once, a node refused all writes until it restarted.
- **Cause:** every error except ENOSPC disabled the disk.
- **Fix:** EMFILE, ENFILE and ENOMEM are `overloaded`, and fail only their operation. The directory is synchronized through the descriptor that locks it, so
  no operation can fail for lack of one after it has changed a file.
- **Test:** `PartStoreTest.LackOfDescriptorsIsNeitherDamageNorADiskFailure`.
- **Cost:** none.
