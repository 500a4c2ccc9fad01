# `recover` as root created a data directory that the node could not write

- **Found by** an independent tester (a model).
- **Symptom:** the node exited with `Permission denied` at every start.
- **Cause:** writing an inventory created the missing directories.
- **Fix:** a missing directory gives an empty inventory.
- **Test:** `test_inventory_of_a_lost_disk_creates_no_directory` in `tests/system/test_recover.py`.
- **Cost:** none.
