# A file system without free inodes counted as having space

- **Found by** an independent tester (a model).
- **Symptom:** nodes were `safe_to_stop` although the other disks could create no file for a takeover.
- **Cause:** only free blocks were read.
- **Fix:** a file system with fewer than 1,024 free inodes, or an eighth of its total, has no available bytes. Placement, `disk_full` and `safe_to_stop` follow from that.
- **Test:** `StoreDirectoryTest.FileSystemWithoutFreeInodesIsFull`, which needs root.
- **Cost:** a disk is full up to 1,024 files earlier.
