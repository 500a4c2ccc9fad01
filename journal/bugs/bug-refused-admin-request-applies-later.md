# A delayed copy of a refused admin request applied later

- **Found by** an independent tester (a model), from the journal.
- **Symptom:** the removal of a running node got 409, and a copy of that request removed the node once it had stopped.
- **Cause:** a refusal kept the ETag, although its cause can end without an admin change.
- **Fix:** a 404 or 409 of a change of nodes, feeds or the feature version replaces the ETag. The refusals of the tables depend only on admin changes, so they need nothing.
- **Test:** `test_delayed_copy_of_a_refused_request_does_not_apply_once_its_cause_has_ended` in `tests/system/security/test_delayed_admin_requests.py`.
- **Cost:** one etcd write for each refusal. A program reads the ETag again before it tries a refused change again.
