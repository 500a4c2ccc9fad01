# A crashed collector of a running capture's pipe stated no loss

- **Found by** an independent tester (a model).
- **Symptom:** 4,430 of 5,000 packets, and no stated loss.
- **Cause:** only interfaces and sockets counted as live.
- **Fix:** such a run keeps a marker in its spool until everything is acknowledged or spooled. The next run states a remaining marker as one unknown loss. Treating the pipe as live would also state a loss after a clean end.
- **Test:** `test_only_a_crash_on_the_pipe_of_a_running_capture_is_a_loss`.
- **Cost:** two directory synchronizations per run.
- **Without a spool:** each record names its running capture, and the leader adds one unknown loss to a next record of another input. The collector reports a complete end, which the leader [stores in etcd](bug-idle-session-forgotten.md). A closing record would add a header to the feed. Test: `test_crash_on_a_pipe_without_a_spool_is_a_loss`. An end that cannot be [reported](bug-pipe-end-false-loss.md) counts as a crash, and a crash directly before a rebuild of etcd as an end.
- **Open:** a collector without a spool that commits no frame leaves no durable trace. A `.hdr` pipe that its writer resumes at `next_sequence` loses nothing, and its bytes do not differ from those of a pipe that skips headers. Both have a test in `tests/known_issues/test_collector_restarts.py`.

## Why the two open cases cannot be decided

In each case, two executions leave the same state in the cluster, on the collector's host and in the next input, and only one loses packets. Any rule gives both the same result.

- **A `.hdr` pipe.** The feed has N headers when the collector crashes, and the next pipe has the headers H. In one execution, the producer has continued at `next_sequence`, and nothing is missing. In the other, it had written more headers to the first pipe, and H follows them. Headers have neither timestamps nor numbers, so H can be the same. A mark that is set when the session opens, and cleared by a clean end, states a loss in both.
- **Before the first acknowledgement, without a spool.** The cluster is unreachable from before the collector starts until it is killed. That leaves the same state as no collector at all, so no mark can be set. If the cluster fails after the session has opened, a collector that has read packets leaves the same state as one whose pipe was still empty. A mark at the session's opening states a loss in both. A mark at the first packet is a replicated write, as the first frame is.

A mark for `.hdr` pipes was implemented, with a random alias per run, and withdrawn. `test_crash_on_a_hdr_pipe_is_a_loss` passed with it. Four cases of `test_spool_recovery.py` failed; in one, the marker's cursor hid the frames of a restored spool. The promise check also requires `unknown_losses=0` after it kills such a collector.

Only more information decides them: `--spool-dir` keeps it for a capture, and HTTP batches carry sequence numbers for `.hdr` data.
