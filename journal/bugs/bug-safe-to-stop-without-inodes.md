# A file system without free inodes counted as having space

- **Found by** an independent tester (a model).
- **Symptom:** nodes were `safe_to_stop` although the other disks could create no file for a takeover.
- **Cause:** only free blocks were read.
- **Fix:** a file system with fewer than 1,024 free inodes, or an eighth of its total, is full, and each of them counts as 128 KiB of its reserve.
  A first version reported no available bytes at all; a second tester showed that no node was then safe to restart.
- **Test:** `StoreDirectoryTest.FileSystemWithoutFreeInodesIsFull`, which needs root.
- **Cost:** a disk is full up to 1,024 files earlier.
