# A rebuild refused a disk whose file headers were all corrupt

- **Found by:** an independent tester (a model), with `crash_rebuild_load.py 2 5 10`.
- **Symptom:** `recover` failed with "nodes 0 and 3 belong to different clusters", even with `--accept-data-loss`. So did release 0.4.0.
- **Cause:** without an intact header, the disk's inventory has `cluster_id=0`, which was compared with the others.
- **Fix:** the membership file alone names the cluster of such a disk. A disk without that file is still refused.
- **Test:** `test_rebuild_uses_a_disk_whose_file_headers_are_all_corrupt`.
- **Cost:** none.
