# An unread capture that a copy without payloads replaces was a false loss

- **Found by** an independent tester (a model). It is a regression of [the fix of silent losses](bug-followed-silent-losses.md).
- **Symptom:** during an outage, each followed capture was replaced by its `editcap -s 40` copy. The feed had every packet, and one unknown loss per file.
- **Cause:** `File::may_exceed` compares sizes in bytes.
- **Fix:** the deleted capture is [read through its descriptor](bug-deleted-upload-hides-loss.md), and compared with the newest file that has its start:
  headers, timestamps and recorded drops. Captures of samples are not compared, because a snap length removes samples.
- **Test:** `test_unread_capture_replaced_by_a_copy_without_payloads_is_no_loss`, with a shorter and a different copy as controls.
- **Cost:** both files are read once more.
