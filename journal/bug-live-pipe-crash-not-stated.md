# A crashed collector of a running capture's pipe stated no loss

- **Found by** an independent tester (a model).
- **Symptom:** 4,430 of 5,000 packets, and no stated loss.
- **Cause:** only interfaces and sockets counted as live.
- **Fix:** such a run keeps a marker in its spool until everything is acknowledged or spooled. The next run states a remaining marker as one unknown loss. Treating the pipe as live would also state a loss after a clean end.
- **Test:** `test_only_a_crash_on_the_pipe_of_a_running_capture_is_a_loss`.
- **Cost:** two directory synchronizations per run. A pipe without `--spool-dir`, or a `.hdr` pipe, has no marker.
