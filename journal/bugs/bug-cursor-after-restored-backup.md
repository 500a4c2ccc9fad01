# A cursor from after a restored backup skips windows

- **Found as** a limit of [the cursors' versions](bug-follow-cursor-after-rollback.md).
- **Symptom:** the cursor gets 200, and continues behind the windows that replaced the discarded ones.
- **Cause:** a restored backup of all hosts has the same bytes as a stopped cluster, and the cursor equals one that the restored cluster issues.
- **Attempt:** each segment recorded its directory's birth time, and a takeover recorded a truncation if every copy had been moved since. The test passed. But a
  copy that lost nothing counted too: `at=TIME` and `from` gave 410 from the last publication until the restart, as did a valid cursor without a version. It was discarded.
- **Remaining option:** a digest of the last window in every cursor, which would break programs that parse the documented `FEED:INDEX`.
- **Fix:** [a cursor names its frontier](../cursor-frontier-ids.md).
