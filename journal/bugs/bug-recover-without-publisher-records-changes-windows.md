# `recover` without the publisher's records changed merged windows

- **Found by** an independent tester (a model).
- **Symptom:** after the loss of etcd and of every copy of the publisher's newest segments, `recover` reported no loss, and old windows of `feeds=all` gained or lost an added feed.
- **Cause:** the recovery recorded no truncation for a missing log or tail, so the publisher took the feed for a new one.
- **Fix:** an added feed that has records but is in no disk's newest frontier proves the loss. `recover` then needs `--accept-data-loss` and records a
  truncation, so the affected windows get 410. It also records one, without that option, for disks of 0.2.0 and if the publisher has no record at all.
  A lost tail that added no such feed is a [separate bug](bug-recover-without-publisher-records-changes-past-times.md).
- **Test:** `test_recover_detects_lost_records_of_an_added_feed` fails without the fix.
- **Cost:** a new field in inventory version 5.
