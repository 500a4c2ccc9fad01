# With full disks, no node was `safe_to_stop`

- **Found by** an independent tester (a model).
- **Symptom:** the rolling restart that raises `disk_quota` or sets retention could not begin.
- **Causes:** the other nodes had to include a write quorum with space, even if the cluster had none. Full disks leave an open segment with two
  members, and both counted as critical. The part auditor made every node critical until the pending records committed, which they could not.
- **Fix:** a stop must leave a quorum of working disks, and a quorum with space only if there is one now. A member is critical if a takeover needs it,
  or if no other node can replace it. Records that wait for disk space make no node critical.
- **Test:** `test_full_disks_allow_a_rolling_restart`, on three and six nodes.
- **Cost:** none. A file system without any free block has no reserve for a takeover, so free some space first ([safe-to-stop-without-reserve](bug-safe-to-stop-without-reserve.md)).
