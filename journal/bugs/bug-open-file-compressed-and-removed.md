# A follower abandoned a file that was compressed under its writer

- **Found by:** an independent tester (a model).
- **Symptom:** 15,000 of 25,000 packets were missing without a loss.
- **Cause:** Idleness was measured by listings, which no longer had the file, and its compressed copy ended the read.
- **Fix:** inotify shows whether a removed file had a writer. The follower then reads its descriptor until a new capture exists, and takes the growth from `fstat`. If it did not have the file open, that is an unknown loss.
- **Tests:** `test_file_that_is_compressed_under_its_writer_is_read_to_its_end`; the simulation's "file removed under its writer".
- **Cost:** Copies of collected captures wait until the next rotation.
