# Repair could delete a segment file that was copied to a running node

- **Found by** reading.
- **Symptom:** the running store [had not loaded](bug-restored-segment-file-stops-node.md) such a file, and replaced or removed it, although it could be the only intact copy.
- **Cause:** the store took every file with a segment's name for its own.
- **Fix:** before it creates, replaces or removes a file, it reads the header. It renames the file to `NAME.TIME.foreign`, with a warning, if that has another salt than its index, or is closed and intact while the index is damaged.
- **Rejected:** loading it in place would change a copy under its leader, which has recorded what the copy holds.
- **Test:** `SegmentStoreTest.FileOfAnotherProgramIsRenamedInsteadOfDeleted`. No test has the case of a damaged index.
- **Cost:** one read of 4 KiB per removed file. Only the operator deletes a `.foreign` file.
