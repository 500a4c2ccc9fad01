# A renamed capture was refused after retention

- **Found by:** an earlier run.
- **Symptom:** After `mv` or `chmod` of a collected file without a cursor, `collect` refused it, and `--follow` stated a loss.
- **Cause:** Only an old change time showed that a file was in an earlier listing.
- **Fix:** A cursor has a digest of the inodes and birth times of its listing. If the directory's files of that age still have that digest, none was moved in, so an unmodified one was sent.
- **Test:** `test_renamed_capture_that_is_no_longer_compared_is_left_out`.
- **Cost:** 8 bytes per cursor, and one hash per listed file for each input.
- **Open:** after a deletion or a compression the digest differs, and the file is refused. Membership in a set of any size does not fit in a cursor, and a Bloom filter would omit packets silently.
