# The uncommitted parts of a retired feed were never deleted

- **Found by** an independent tester (a model).
- **Symptom:** 38 MB of parts remained for a retired feed without a manifest, also after a restart.
- **Cause:** an orphan is deleted once the committed log has passed it, and a retired log never advances.
- **Fix:** a node that has parts of a retired feed asks for its confirmed tail. Once that is closed, no record can follow, so the node deletes the parts after its end,
  and no longer counts them as uncommitted. A leader's own view would not do, because a newer leader may have committed more.
- **Test:** `PartServiceTest.OrphansAfterTheEndOfARetiredFeedAreRemoved`.
- **Cost:** one confirmed tail per retired feed, node and start.
