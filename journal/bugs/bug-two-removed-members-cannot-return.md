# Two removed etcd members could not be added again

- **Found by** an independent tester (a model).
- **Symptom:** the first member exited with `member count is unequal`, and etcd refused to add the second before it ran.
- **Cause:** etcd joins only if `ETCD_INITIAL_CLUSTER` has exactly the current members, and `etcd.env` lists all. `trafmat etcd` also
  believed the outdated list of the other removed member.
- **Fix:** a joining member takes `ETCD_INITIAL_CLUSTER` from the peer that lists it as added, and ignores the older ids of peers outside that list.
- **Tests:** `test_two_removed_members_return_and_restart_without_the_third` and `test_two_members_that_missed_a_rebuild_return`.
- **Cost:** a join takes 0.5 s longer.
