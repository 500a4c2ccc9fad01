# The deletion of an ended stream's last spool files was not stated

- **Found by:** an independent reader of the manual (a model).
- **Symptom:** Their packets were missing without a loss.
- **Cause:** Only a later frame shows a gap, and the stream's marker said that it had ended.
- **Fix:** The end of a stream also leaves an empty file with the name of the last frame. If that frame is missing and not committed, it counts as damaged.
- **Tests:** `test_deleted_last_frames_are_one_loss`.
- **Cost:** One file, which 0.4.0 ignores, and one more `unlink` for each spooled frame.
