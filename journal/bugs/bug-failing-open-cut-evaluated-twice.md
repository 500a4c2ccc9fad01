# Each query evaluated a failing open cut twice

- **Found by** a flaky test.
- **Symptom:** `FailingSharedCutIsNotEvaluatedByEveryNode` failed in about a quarter of its runs.
- **Cause:** The batch's own evaluation could fail before the query had joined it.
- **Fix:** A cut whose evaluation has failed starts no further batch.
- **Test:** `QueryServiceTest.FailingSharedCutIsNotEvaluatedByEveryNode`, unchanged.
- **Cost:** None.
