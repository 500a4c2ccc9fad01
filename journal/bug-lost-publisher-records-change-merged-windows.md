# Lost publisher records of 0.2.0 change old merged windows (open)

- **Found by** reading [the fix for lost records](bug-k17-record-corrupt-on-all-copies.md).
- **Symptom:** after the upgrade and a forced takeover of the publisher, window 0 of `feeds=all` included a feed that was added after it had sealed.
- **Cause:** only those records held the offset at which the feed joined. Without any, the publisher assumes 0.
- **Not tried:** the offset cannot be rebuilt, so a fix has to refuse every earlier window of `feeds=all`. That needs an unknown join offset in the frontier's format.
- **Test:** `test_lost_publisher_records_of_release_0_2_0_change_no_window` is expected to fail. It needs `build/trafmat-0.2.0`.
