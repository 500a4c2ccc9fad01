# `shred -u` of a collected .hdr file adds packets (partly fixed)

**Found by** an independent tester (a model). Shredding five collected files of 2.7 MB beside a follower gave false losses in 4 of 4 runs, and false packets in one. Release 0.2.0 adds packets too.

**Cause.** Any bytes parse as `.hdr` records. A first fix recognized only random bytes, but `shred` also writes patterns, and zeros with one bit per sector are valid packets. It also exempted only files that were collected and no longer followed. By reading the code, a listing could moreover see a write's modification time before its content, and its content or a truncation before the inotify event.

**Fix.** `is_shredded_content` recognizes random statuses and three-byte patterns. A listed file that is overwritten with them is not read until it is closed and idle. If it remains, it is refused, also by a later run whose feed has a cursor of that inode. A change of only the modification time of a collected file is ignored until its event arrives or 1 s has passed. The tester's script passed 3 of 3 runs with 300 passes; 0.2.0 added packets in 2 of 3.

**Cost.** Real records that overwrite a file need `--replay` if their first 455 have over 64 different undefined statuses, or more than half as many as there are records. No format changes.

**Tests.** `test_shredded_hdr_file_adds_no_packets_and_no_loss` with patterns, `test_shredded_followed_hdr_file_adds_no_packets` and `test_shredded_hdr_file_that_remains_adds_no_packets` failed before. The races within a write have no deterministic test.

**Open.** Each has an expected failure in tests/known_issues/test_false_file_losses.py.

- A shredded file that remains is one loss, like a damaged file that reuses the name.
- So is the followed file, which can have got packets directly before it was overwritten.
- Without a cursor or a follower, nothing shows that a file was overwritten, and a producer may use all statuses.
