# A pipe that was repeated after it was spooled counted twice

- **Found by** reading, and then reproduced.
- **Symptom:** `collect --spool-dir` timed out in an outage with "100 are in the spool for the next run". The same pipe again gave 200 packets, for `.hdr` and for a capture under a minute old.
- **Cause:** the spool is delivered, and such a pipe was not compared.
- **Fix:** a recent capture whose first timestamp the spool or the feed has is no new running capture. It waits for the spool's delivery, and is compared.
- **Tests:** `test_capture_that_is_piped_again_after_it_was_spooled_counts_once`, `test_buffered_pipe_of_collected_packets_counts_once`.
- **Cost:** one call of at most 1 s at the first packet of a pipe with a spool.
- **Open:** `.hdr`. A generator that is restarted with the same seed, or a link that repeats, gives the same bytes as a repeated pipe, and must be appended. `test_pipe_that_is_repeated_after_it_was_spooled_counts_once` is expected to fail.
