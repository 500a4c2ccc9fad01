# A pipe that is repeated after it was spooled counts twice (open)

- **Found by** reading, and then reproduced.
- **Symptom:** `collect --spool-dir` timed out in an outage with "100 are in the spool for the next run". The same pipe again gave 200 packets, for `.hdr` and for a capture under a minute old. An older capture, and a first run with a misspelled feed name, gave 100.
- **Cause:** the spool is delivered, and such a pipe is not compared.
- **Fix:** none. Discarding the spool after a refusal would lose a live source's packets, and equal `.hdr` headers can be different packets. Comparing a recent capture with the spool was not tried.
- **Test:** `test_pipe_that_is_repeated_after_it_was_spooled_counts_once`, expected to fail.
