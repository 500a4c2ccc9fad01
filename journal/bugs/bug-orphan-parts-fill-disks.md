# Retries filled every disk with uncommitted parts

- **Found by** an independent tester (a model).
- **Symptom:** one batch that was retried while etcd refused writes filled all disks, and ingest never resumed.
- **Cause:** each retry writes new parts. They are deleted only once the log has passed them, which needs space, and their limit ignored the free space.
- **Fix:** a node refuses parts while the uncommitted ones of all feeds exceed its remaining space. The frame then goes to the log whole, and the orphans are deleted.
- **Test:** `PartStoreTest.UncommittedPartsOfAllFeedsLeaveHalfOfTheFreeSpace`.
- **Cost:** one more `statvfs` call per part. A disk with less free space than a few seconds of its parts gets none.
