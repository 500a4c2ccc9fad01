# A follower omitted packets that were appended during a flush

- **Found by:** an independent tester (a model).
- **Symptom:** 9,000 of 11,000 packets after an outage with rotation and a clean-up, and no stated loss.
- **Cause:** The current file counted as read through its descriptor even after its source had ended.
- **Fix:** Before the next file, the follower checks that descriptor. If the file has left the directory and has grown, it is read again, so nothing is lost. If it has grown and was then rewritten, that is one loss.
- **Tests:** `test_packets_appended_during_the_flush_of_a_file_are_not_omitted`.
- **Cost:** One `statx` per file.
