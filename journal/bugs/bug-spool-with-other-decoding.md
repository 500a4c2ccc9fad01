# Buffered pipes counted twice with another `--decapsulate`

- **Found by:** an independent tester (a model).
- **Symptom:** A spool or a buffered pipe was appended although the feed had its capture from a file.
- **Cause:** Only header digests were compared, and they depend on the decoding.
- **Fix:** With the same first timestamp and other decoding steps, a buffered pipe is refused. Spooled frames that the digests cannot relate to the copy stay, with a warning.
- **Tests:** `test_spool_with_other_decoding_than_its_copy_is_not_sent`, `test_buffered_pipe_with_other_decoding_is_refused`.
- **Cost:** The operator must delete those frames or pass `--replay`, because no digest can confirm them.
