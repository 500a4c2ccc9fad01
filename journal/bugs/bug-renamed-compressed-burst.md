# A file of a few identical packets counted twice if it was renamed and compressed

- **Found by:** reading the code.
- **Symptom:** Its packets were sent again, and reported as `ambiguous_packets`.
- **Cause:** The chain of a burst is no proof, unless the inode or the name is equal too.
- **Fix:** A compressed file with the original's modification time is that file, unless the time is a whole second. gzip, zstd and xz copy it.
- **Test:** `test_burst_that_is_renamed_and_compressed_counts_once`.
- **Cost:** Of two identical bursts whose files were written within one timer tick, a compressed second one is omitted.
