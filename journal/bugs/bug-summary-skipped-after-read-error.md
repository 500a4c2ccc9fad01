# A passing `data_loss` skipped a stored summary for good

- **Found by** an independent tester (a model).
- **Symptom:** a window that was unreadable when it sealed got no summary, although its file was restored seconds later.
- **Cause:** the archiver repeated only retryable errors, and this error had become a 500. The publisher's read of its peak index had the same mistake.
- **Fix:** both repeat `data_loss`. Summaries are found by their order, so a lost window delays its level. It is skipped once a feed is
  2^26 packets past it (2^27 at level 27), before retention can delete its successors. The other users of `is_retryable` answer a client,
  which gets the 500, or already keep their position.
- **Test:** `WindowArchiverTest` and `QueryServiceTest.PeaksContinueFromAnIndexThatWasRestored`.
- **Cost:** one evaluation per level every 5 s while a window is lost, and later summaries of that level are stored late. Peaks resume up to 30 s later after the loss of their index.
- **Independent check (a model):** the test of the peaks fails if only the publisher's retry is undone.
