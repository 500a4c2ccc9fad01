# The progress of a pipe that is read ahead shows no pending packets

- **Found by** an independent tester (a model).
- **Symptom:** `0 pending` with 500,000 packets in memory.
- **Cause:** the count omits the read-ahead buffer.
- **Fix:** none was tried.
- **Test:** none.
- **Cost:** none.
