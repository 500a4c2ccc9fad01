# During an upgrade, an older collector fenced a newer one

- **Found by:** an independent tester (a model). 0.4.0 does not have it.
- **Symptom:** After the feed's leadership had moved to a node of 0.4.0 and back, the newer collector exited as fenced.
- **Cause:** That leader kept the clock readings of the previous session, which it does not know.
- **Fix:** `CollectorSession::clock_collector_id` ties them to their collector.
- **Test:** `ClocksOfAnEarlierSessionDoNotAdmitAnOlderCollector`.
- **Cost:** One optional field.
