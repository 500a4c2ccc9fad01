# A truncated late upload that overwrote a ring's file stated no loss

- **Found by:** an independent tester (a model). It is a regression of af186e33.
- **Symptom:** 70 of 400 packets were missing without a loss, after `cp` or `scp` had overwritten a file while no follower ran.
- **Cause:** The inode was born before the file's packets, so the file passed as a [local capture after a clock step](bug-capture-after-clock-step-is-late-upload.md).
- **Fix:** If the ledger has the inode, or it was born over 2 s before the first packet, its change time instead of its birth time must precede the later file's first packet. It does after a backward step, and not in a late upload.
- **Failed:** Removing the exception for the inodes that the ledger has gave a local ring (`tcpdump -W`) the false loss again, and missed an overwritten file without packets, as a tester showed. Using the change time for every file gave a false loss after a step of 2 s.
- **Limits:** An overwritten file without packets that was born within 2 s of the upload's first packet has the times of a capture after a small step, and is not marked.
- **Test:** `test_truncated_late_upload_over_an_earlier_file_is_a_loss`.
- **Cost:** The false loss returns if a follower first reads a ring's file after the clock has passed that packet's time.
