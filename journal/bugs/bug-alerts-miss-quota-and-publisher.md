# No alert preceded a full `disk_quota`, or reported a stuck publisher

- **Found by** an independent tester (a model).
- **Symptom:** `disk_available_bytes` showed 50 GB on a disk that was full by its quota. A publisher's log that waited for a forced takeover raised no alert of its own.
- **Cause:** `TrafmatDiskFilling` extrapolated the file system's free space, and no rule read `trafmat_publisher_problem`.
- **Fix:** the rule uses the new `disk_usable_bytes`, and `TrafmatPublisherUnavailable` was added.
- **Test:** `tests/alerts/alerts_test.yml`.
- **Cost:** one more field and series per node.
