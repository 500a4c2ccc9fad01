# A follow cursor with a feed that a recovery had lost got 400

- **Found by** the work on [lost-feed-returns-after-second-recovery](bug-lost-feed-returns-after-second-recovery.md).
- **Symptom:** `cursor continues feed=1 at index=2, but it has only 0 windows`, without a cursor to continue from.
- **Cause:** the frontier has rollbacks only for feeds that exist.
- **Fix:** if the publisher's log was cut back, an unknown feed is rewound to index 0, with 410.
- **Test:** `test_recovery_rewinds_a_cursor_of_a_lost_feed_that_is_added_again`.
- **Cost:** after such a recovery, a feed that never existed gets 410 too.
