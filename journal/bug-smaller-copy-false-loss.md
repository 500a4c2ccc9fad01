# An unread capture that a copy without payloads replaces is a false loss (open)

- **Found by** an independent tester (a model). It is a regression of [the fix of silent losses](bug-followed-silent-losses.md), which stays because a silent loss is worse.
- **Symptom:** during an outage, each followed capture was replaced by its `editcap -s 40` copy. The feed had every packet, and one unknown loss per file.
- **Cause:** `File::may_exceed` compares sizes in bytes.
- **Rejected by reading, not tried:** accepting every copy with a smaller snap length would hide the loss if that copy is incomplete. A fix needs the packet count
  of each waiting file, so listings would have to read whole files.
- **Test:** `test_unread_capture_replaced_by_a_copy_without_payloads_is_no_loss` is expected to fail.
