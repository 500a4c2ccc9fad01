# Ctrl-C on `trafmat up` stored no commit end

- **Found by** an independent tester (a model).
- **Symptom:** after Ctrl-C, restoring segment snapshots from the last second dropped acknowledged batches without an error.
- **Cause:** etcd was in the process group of `up`, so it got SIGINT together with the nodes.
- **Fix:** each etcd member has its own process group. `up` stops it after the nodes, and the parent-death signal ends it if `up` is killed.
  The runbook's backup step states the same order.
- **Test:** `test_etcd_is_outside_the_process_group_of_up_but_exits_with_it` fails without the fix.
- **Cost:** Ctrl-Z does not suspend etcd.
