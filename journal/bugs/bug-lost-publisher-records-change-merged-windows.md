# Lost publisher records changed old merged windows

- **Found by** reading [the fix for lost records](bug-k17-record-corrupt-on-all-copies.md).
- **Symptom:** after a forced takeover of the publisher, window 0 of `feeds=all` included a feed that was added after it had sealed.
  It was first seen with records of 0.2.0, but needs no upgrade. With some records left, old windows omitted the feed instead.
- **Cause:** only the lost records held the offset at which the feed joined. The publisher assumed 0, or the present end.
- **Fix:** the offset cannot be rebuilt, but it is at most the present end of every other active feed with a known offset. The feed joins there.
  An earlier window that the feed has not sealed never included it. The others end at or before `unknown_membership_end`, and get 410.
- **Tests:** both in `tests/system/test_lost_publisher_records.py` fail without the fix.
  `FrontierMigrationTest.AddedFeedWithoutAReadableRecordHasUnknownMembership` covers a loss without a forced takeover.
- **Cost:** a new field in publisher record 2. After such a loss, `index` with `feeds=all` gets 503 until every feed's tail is confirmed,
  and `index=latest` can get 410 until the next merged window seals.
