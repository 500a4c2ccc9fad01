# A restored spool was deleted undelivered after one later run

- **Found by** an independent tester (a model).
- **Symptom:** 1,000 spooled packets were missing, and no loss was stated.
- **Cause:** the spool cursor covered every run before its oldest entry, even if it had never evicted one.
- **Fix:** it covers such a run only if it has all four entries, or an entry of spool version 1, which recorded only the last run.
- **Test:** `test_restored_spool_is_delivered_after_a_later_run`.
- **Cost:** none in format. A [cursor per run](bug-cloned-spool-discarded.md) has replaced this rule.
