# `recover` refused the inventories of nodes that had restarted on a full disk

- **Found by** an independent tester (a model), in the fix of [etcd-history.md](../etcd-history.md).
- **Symptom:** "nodes 1, 2 have run since their inventories were written", for new inventories of intact disks.
- **Cause:** the node could not replace its `membership` file, so its disk looked like an old copy.
- **Fix:** the file alternates with a spare, which is overwritten in place and needs no free block. That does not hold on a copy-on-write file system, or if the file grows by a block.
- **Test:** `FileTest.WritingThroughASpareAlternatesBetweenTwoFiles`, and the tester's script on a full tmpfs.
- **Cost:** one more small file.
