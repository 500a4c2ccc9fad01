# A truncated late upload that overwrote a ring's file stated no loss

- **Found by:** an independent tester (a model). It is a regression of af186e33.
- **Symptom:** 70 of 400 packets were missing without a loss, after `cp` or `scp` had overwritten a file while no follower ran.
- **Cause:** The inode was born before the file's packets, so the file passed as a [local capture after a clock step](bug-capture-after-clock-step-is-late-upload.md).
- **Fix:** The file's change time, instead of its birth time, must precede the later file's first packet. It does after a backward step, and not in a late upload.
- **Failed:** Removing the exception for the inodes that the ledger has gave a local ring (`tcpdump -W`) the false loss again, and missed an overwritten file without packets, as a tester showed.
- **Test:** `test_truncated_late_upload_over_an_earlier_file_is_a_loss`.
- **Cost:** The false loss returns if a follower first reads such a capture after the clock has passed that packet's time.
