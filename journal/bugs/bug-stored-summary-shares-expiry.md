# A query with a stored summary got 410

- **Found by** an independent tester (a model).
- **Symptom:** 410 while another client asked for the same cut by index.
- **Cause:** it joined a request that had no hint of the stored summary.
- **Fix:** after any refusal, a request looks for its own stored summary.
- **Test:** `QueryServiceTest.StoredSummaryIsAnsweredAlthoughAJoinedRequestFails`, and the script.
- **Cost:** one read after a refusal.
