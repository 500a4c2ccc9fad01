# The whole run of a `.hdr` pipe whose writer exited was unobserved time

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** Between two captures, a pipe of 10 s gave 11.2 s of unobserved time instead of 1.2 s.
- **Cause:** `measure_uncovered_time()` took every such pipe for a possible replay.
- **Fix:** Its period counts as covered, like that of a stopped pipe. The gaps before and after it are still stated.
- **Test:** `test_period_of_a_hdr_pipe_whose_writer_exits_is_observed`.
- **Cost:** The duration of a replay through a `.hdr` pipe is not unobserved time, as in 0.4.0. No byte tells it from a live producer.
