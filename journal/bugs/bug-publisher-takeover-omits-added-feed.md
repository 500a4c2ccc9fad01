# Sealed ranges omitted intact feeds after a forced takeover of the publisher

- **Found by** an independent tester (a model), in the fixes of feed changes and response memory.
- **Symptom:** `feeds=all` gave 0 of 6,000 packets, as `sealed`.
- **Cause:** The log continued from a frontier without the feeds, announced them again, and assumed that they had no earlier frame.
- **Fix:** A feed that a publisher finds unlisted when it takes over may have earlier frames, and is read for every range that [ends after the last remaining record](bug-feed-added-during-failover-changes-old-range.md). Earlier merged windows [are refused](bug-lost-publisher-records-change-merged-windows.md), because only the lost records said when it joined.
- **Test:** `PublisherTakeoverTest.FeedThatOnlyLostRecordsListedMayHaveEarlierFrames`.
- **Cost:** Such a feed, if unreachable, also delays ranges from before its addition.
