# Compaction of parts used up a small `disk_reserve`

- **Found by** a developer (a model), while checking [restart-exhausts-disk-reserve](bug-restart-exhausts-disk-reserve.md) on five nodes.
- **Symptom:** seconds after scans had filled disks of 320 MiB, two or three had no free block, and stayed so.
- **Cause:** a full disk began to copy a file whose live parts exceeded the reserve. The copy never finished, so it freed nothing.
- **Fix:** a file is selected, and its copy continues, only while its live parts fit in seven eighths of the free space.
- **Test:** `PartStoreTest.FileWhoseLivePartsExceedTheReserveIsNotCompacted`.
- **Cost:** a file that barely fits waits until more of it has expired. The default reserve holds four files.
