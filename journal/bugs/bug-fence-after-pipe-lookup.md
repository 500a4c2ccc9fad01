# A pipe that is fenced between its lookup and its second session states no loss

- **Found by** an independent tester (a model).
- **Symptom:** its packets are missing, and `unknown_losses` is 0.
- **Cause:** the report of a fence before the first frame does not cover that interval.
- **Fix:** none was tried.
- **Test:** none.
- **Cost:** none.
