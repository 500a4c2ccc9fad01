# An etcd member with old data stopped the rebuilt etcd

- **Found by** an independent tester (a model).
- **Symptom:** after its host booted, etcd took no write.
- **Cause:** the same configuration gives a new etcd the old cluster id and member ids.
- **Fix:** `recover` removes each member that has not started within 10 s, and etcd refuses a removed member. A new cluster token would have needed an edit on every host.
- **Test:** `test_etcd_member_that_missed_a_recovery_cannot_return_with_its_data` in `tests/system/test_etcd_loss.py`, which also adds the member again.
- **Cost:** the operator must add the member again, even if it was only late.
