# Drained, stopped nodes made `backup` fail

- **Found by** an independent tester (a model).
- **Symptom:** a healthy cluster could not be backed up: "may have all copies of an audit record".
- **Cause:** nothing recorded that a drained node has no audit record that the others lack.
- **Fix:** a draining process refuses new audit records, confirms the copies of its own, and then stores its incarnation in etcd. It is `drained` only after that. Listings and the confirmations of zones and replaced disks skip such a node while it is down. After an undrain, the process clears the key before it accepts a record.
- **Test:** `test_drained_nodes_block_no_backup_and_stay_drained` in `tests/system/recovery/test_backup_safety.py`.
- **Cost:** one etcd key for each drained node. A node that was drained while it was down, or that has not run since etcd was rebuilt, still counts as unreachable.
