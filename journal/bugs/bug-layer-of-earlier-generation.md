# A layer from before a forced takeover could be stored after it

Found by a review of the code (a model), and not reproduced on a cluster.

- **Symptom.** A persistent 500 for a window, or a wrong answer if the packet totals matched.
- **Cause.** Merges, sums, loads and transfers inserted their result after a suspension, during which the feed's generation could advance.
- **Fix.** `LayerStore` refuses a key whose `LayerStamp` precedes the feed's generation, under the lock that erases its layers.
- **Test.** `RollbackTest.LayerFromBeforeANewGenerationOfItsFeedIsNotStored`.
- **Cost.** One atomic read per key.
