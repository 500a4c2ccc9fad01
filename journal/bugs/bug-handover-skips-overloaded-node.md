# No log was handed to an overloaded node

- **Found by** an independent tester (a model).
- **Symptom:** in a partial partition, ingest stopped until the overload mark of the only node that reached all members had expired.
- **Cause:** the handover chose among the ordinary leader candidates.
- **Fix:** an overloaded node receives the log if it reaches more members than the other candidates, and its overload then ends.
- **Test:** `PinnedFeedTest.OverloadedNodeCanReceiveAndKeepALog`.
- **Cost:** such a node also gets tiles again, at its reduced capacity.
