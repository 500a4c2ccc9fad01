# A sealed time range changed after a retirement

- **Found by** an independent tester (a model).
- **Symptom:** a range was `sealed` with 1,000 packets, and later had 1.86 million.
- **Cause:** a retirement was only a flag in the placement. Frames that were accepted or held back still committed, and the range skipped the retired feed.
- **Fix:** a feed change has an exact position.
  - `EpochWriter` refuses appends once the placement shows the retirement, and reports its tail as closed when nothing is pending. A new leader refreshes the placement before it serves, so no later epoch reopens the log.
  - The publisher decides a retired feed's final offset from the closed tail, and the command waits for that.
  - The frontier has each feed's times of addition and retirement, and bounds on its frames' times. An added feed waits for its first frontier, and stamps no frame earlier.
  - A range takes its feeds from these fields. It is `sealed` only if every candidate is final and the publisher's log has reached `to`.
- **Test:** `RetirementClosesTheLogAndSealsItsTimeRanges` in `tests/query/query_service_test.cc`. The publisher simulation now retires feeds with frames in flight, and checks the bounds.
- **Cost:** one etcd read per takeover of a feed. An added feed needs the publisher for its first batch. `retire-feed` gives 503 while the last frame is uncommitted. Publisher records have format version 2; the first publisher after an upgrade looks the times up in the old records.

The script once timed out waiting 30 s for its first answer, before [the slow retry](bug-k10-slow-retry.md) was fixed. That answer now includes 11 MB from a
20 Mbit/s link, and took 17 s in a later run. The cause of the timeout was not established.
