# Deleted files kept their disk space

**Found by** an independent tester (a model). A follower started during an outage, and a job deleted the oldest captures until 30% of the disk was free. It deleted 17 of 32 files instead of 6, of which 9 were unread. Their loss was stated.

**Cause.** Since 14ba22c, deleted files of the first listing stayed open until their total size reached the free space.

**Fix.** Together they keep less than 16 MiB on disk. The last deleted ones have priority.

**Cost.** A deleted file that fits neither that limit nor the 32 MiB in memory cannot be compared with the feed. If it is the last file of an earlier run, it is a false loss, as before 14ba22c. No format changes.

**Test.** `test_deleted_files_retain_under_16_mib_during_an_outage` failed before.
