# The drops of tcpdump during a pause of its collector were not stated

- **Found by:** an independent tester (a model).
- **Symptom:** After 6 s of SIGSTOP, 95,000 of 150,000 packets were missing, and all loss fields were 0.
- **Cause:** The queue measured only its own waits for buffer space.
- **Fix:** `PipeMonitor` measures the reader's delay while the pipe is at least half full, whatever caused it. The script now states 5.9 s.
- **Tests:** `PipeMonitorTest`, `test_pause_of_the_collector_is_unobserved_if_its_pipe_fills`.
- **Cost:** Three clock readings for each read of a pipe, and one `ioctl` if it fills the buffer. A full period under 20 ms is not stated, nor any of a `.hdr` pipe, whose writer can be a decompressor.
