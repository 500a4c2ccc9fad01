# `admin` reported the opposite of what happened

- **Found by** an independent tester (a model).
- **Symptom:** After a lost response, a created credential "already existed" and nobody had its token.
- **Cause:** The retried requests were not idempotent.
- **Fix:** The command chooses the token, so a retry is a repeat. It lists the credentials before a removal, to tell a repeat from a mistyped name. The other operations were idempotent.
- **Test:** `test_admin_reports_a_change_whose_response_was_lost`.
- **Cost:** One more request per removal.
