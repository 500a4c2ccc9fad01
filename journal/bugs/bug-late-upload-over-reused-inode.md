# A truncated late upload that overwrote a ring's file stated no loss

- **Found by:** an independent tester (a model). It is a regression of af186e33.
- **Symptom:** 70 of 400 packets were missing without a loss, after `cp` or `scp` had overwritten a file while no follower ran.
- **Cause:** The inode was born before the file's packets, so the file passed as a [local capture after a clock step](bug-capture-after-clock-step-is-late-upload.md).
- **Fix:** That exception no longer applies to an inode that the ledger has for other content.
- **Test:** `test_truncated_late_upload_over_an_earlier_file_is_a_loss`.
- **Cost:** After a backward clock step, a local ring (`tcpdump -W`) can again get that false loss at a restart of its follower.
