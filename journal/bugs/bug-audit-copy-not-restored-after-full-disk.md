# A refused audit copy was never restored

- **Found by** an independent tester (a model).
- **Symptom:** The files had 3, 3 and 0 records after a full disk had space again.
- **Cause:** Repair ran only after a change of processes.
- **Fix:** The comparison of [bug-audit-records-lost-after-drain.md](bug-audit-records-lost-after-drain.md) runs every 2 s. Up to three refusing replicas are replaced by their successors.
- **Test:** `test_drain_waits_for_the_copies_that_a_disk_refused`.
- **Cost:** See there.
