# After a stopped `.hdr` pipe, each later gap was measured from that stop

- **Found by** the promise check, once it bounded the unobserved time of each window instead of each feed.
- **Symptom:** a `.hdr` or `.hdrx` pipe got SIGTERM at 57.7 s. The successors of later killed pipes, which started within 0.5 s, stated 21, 31, 56, 59, 66 and 85 s.
  The error grows without a limit. No packet count was wrong.
- **Cause:** two definitions of an interrupted pipe. `ends_with_interrupted_pipe` included a `.hdr` pipe whose collector had crashed, and `measure_uncovered_time` did not.
  The latter therefore took the stopped pipe as the last continuous input. It was introduced by 88c83284, after 0.4.0.
- **Fix:** both use `is_interrupted_pipe`.
- **Test:** `test_gaps_after_a_stopped_and_two_crashed_pipes_are_stated_once` (2.6 s against a bound of 1.3 s before the fix), and `check_gaps` of the promise check.
- **Cost:** none.
