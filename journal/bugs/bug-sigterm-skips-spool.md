# With a slow spool disk, SIGTERM discarded half of the buffer

- **Found by** an independent tester (a model).
- **Symptom:** about 10,260 of 20,001 packets arrived.
- **Cause:** the collector exited after 5 s, and closed frames faster than the disk could synchronize them.
- **Fix:** it exits only once the spool has nothing left that it can write. While two frames wait for the disk, the open frame grows.
- **Test:** `test_termination_waits_for_a_slow_spool`. No test covers the growth of frames.
- **Cost:** a slow disk delays the exit; a second signal ends it.
