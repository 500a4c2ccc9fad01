# A lost window of a retired feed stopped the archiving of its level

- **Found by** an independent tester (a model).
- **Symptom:** later windows of other feeds got no stored summaries, so their answers ended with retention.
- **Cause:** a window with `data_loss` was [tried again](bug-summary-skipped-after-read-error.md) until one of its own feeds had advanced, which a retired feed never does.
- **Fix:** the progress of any feed ends the retries.
- **Test:** `WindowArchiverTest.LostWindowOfARetiredFeedIsSkippedWhenAnotherFeedAdvances`.
- **Cost:** none.
