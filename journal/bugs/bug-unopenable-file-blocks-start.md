# One unreadable inode made a node exit at every start

- **Found by** an independent tester (a model).
- **Symptom:** the node exited with `cannot open ...: Input/output error`.
- **Cause:** loading treated a failed `pread` as damage, but a failed `open` or `fstat` as fatal.
- **Fix:** EIO, EUCLEAN and EBADMSG from `open`, and a failed `fstat`, give a damaged copy without records, which is repaired or
  [loaded again](bug-read-error-at-start-is-permanent.md). Other errors, such as a missing permission, still prevent the start and name their cause.
- **Test:** `SegmentRecoveryTest.UnreadableInodeIsDamageButAMissingPermissionPreventsTheStart`.
- **Cost:** none.
