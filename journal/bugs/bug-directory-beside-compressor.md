# `collect DIRECTORY` failed beside a compressor

- **Found by:** an independent tester (a model).
- **Symptom:** "No such file or directory" beside `tcpdump -G 2 -z gzip`.
- **Cause:** A file was opened by its listed name at its turn.
- **Fix:** A compressed copy with the same first timestamp replaces a missing file. A copy that is no older than its listed original sorts after it, and is skipped if it is incomplete.
- **Tests:** `test_directory_is_collected_beside_a_compressor`.
- **Cost:** One more listing per replaced file.
