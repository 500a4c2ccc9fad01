# An uncommitted addition blocked a restart that etcd could complete

- **Found by** an independent tester (a model), in the fix of [added-member-waits-despite-majority](bug-added-member-waits-despite-majority.md).
- **Symptom:** three members crashed after `member add` of a fourth, and two restarted. Both waited indefinitely, and the fourth could not join.
- **Cause:** `trafmat etcd` computed the majority from the database, which already had the added member. etcd restarts with the members that its
  write-ahead log has committed, and needs only two of those three.
- **Fix:** uncommitted additions do not count, as when the database lacks them. A member whose own addition is uncommitted still counts all members.
- **Test:** `test_uncommitted_addition_does_not_raise_the_quorum`.
- **Cost:** none.
