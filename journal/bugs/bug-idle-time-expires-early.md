# `at=TIME` got 410 within `summary_retention_age`

- **Found by** an independent tester (a model).
- **Symptom:** after an idle period longer than `summary_retention_age=30s` and a restart of the publisher, a time 10 s ago got 410 (`idle_time_expires_early`). 0.2.0 has it too.
- **Cause:** a publisher segment expired by the time of its last record, although that frontier applies until the next record.
- **Fix:** the age limit keeps the newest segment that ends before it.
- **Test:** `RetentionTest.AgeLimitKeepsTheFrontierThatAppliedAtTheLimit`, which fails without the fix.
- **Cost:** one more publisher segment is kept under the age limit. The size limit is unchanged.
