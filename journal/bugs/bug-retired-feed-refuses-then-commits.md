# A retired feed refused a batch that then committed

- **Found by** an independent tester (a model).
- **Symptom:** a retry got 404, and the log later had the batch.
- **Cause:** the retirement was checked once, before the frame waited for credit.
- **Fix:** the log refuses the append itself, and a 404 first waits for pending commits and confirms the leadership. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** `BatchThatIsHeldBackAtTheRetirementNeverCommits` in `tests/ingest/raw_batch_test.cc`.
- **Cost:** one quorum round trip per 404.
