# `safe_to_stop` assumed that a full disk has its reserve

- **Found by** an independent tester (a model).
- **Symptom:** after another program had filled two file systems, stopping the third node ended `at=now` and `index=open`.
- **Cause:** the check did not read `disk_available_bytes`, and the takeover could not create its segments.
- **Fix:** a disk counts for the takeovers' quorum only with 256 KiB of free space per log.
- **Test:** `ClusterStatusTest.StopIsSafeOnlyIfFullDisksHaveSpaceForTakeovers`.
- **Cost:** none. The amount covers new segments, not the records that a takeover may copy to a lagging member.
