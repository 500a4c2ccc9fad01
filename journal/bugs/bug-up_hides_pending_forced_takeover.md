# `up` and `recover` hid that a log waits for lost disks

- **Found by:** an independent tester (a model). Also in 0.2.0.
- **Symptom:** with two of three node directories lost, `up` printed nothing and `status` lacked `cluster.json`. On the stopped
  cluster, `recover --data-dir --force-takeover` printed "is not waiting for lost disks" and exited with 0.
- **Cause:** `up` wrote the file only when ready. `recover` took the absence of a takeover for health, although no node ran.
- **Fix:** after 10 s of that state, `up` prints the cause and writes the file. `recover` reports a log as not waiting only if its
  leader serves. With `--data-dir`, under which no node can run, it refuses and names the `--config` to use.
- **Tests:** `test_up_reports_a_pending_forced_takeover`, `test_log_is_reported_as_not_waiting_only_while_its_leader_runs`.
- **Cost:** as with full disks, `cluster.json` can exist while a feed refuses batches.
