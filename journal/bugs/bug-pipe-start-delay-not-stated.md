# A pipe's collector stated nothing for the time before its first read

- **Found by:** an independent tester (a model).
- **Symptom:** tcpdump dropped 67,000 of 300,000 packets during the first second, without a loss.
- **Cause:** Only waits for buffer space counted as a pause.
- **Fix:** `PipeMonitor` measures from the opening of the pipe. If that is over 1 s after the start of the process, and the pipe is full, it measures from that start.
- **Tests:** `test_pipe_that_fills_while_an_earlier_input_waits_is_unobserved`, `PipeMonitorTest`.
- **Cost:** The packets are still dropped, and now stated.
