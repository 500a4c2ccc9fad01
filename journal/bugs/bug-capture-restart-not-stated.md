# A follower stated nothing while the capture program was down

- **Found by:** an independent tester (a model).
- **Symptom:** 8,000 packets of 8 s were missing between two files, without a loss.
- **Cause:** A file that inotify had announced was taken to adjoin its predecessor.
- **Fix:** If a file that two listings saw being written is closed, and the next listing has no writer and no new capture, the time until the next capture is unobserved.
- **Tests:** `test_time_without_a_capture_program_is_unobserved`.
- **Cost:** A restart within one listing (100 to 200 ms), or while the follower is paused, is not noticed. On a quiet link, a slow in-place upload or a program that opens its next file late states the pause.
