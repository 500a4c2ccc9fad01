# A cluster that had grown from one node acknowledged batches with one copy

- **Found by** an independent tester (a model).
- **Symptom:** with a second node that was unreachable, batches got 200 and `replicas=[0]`.
- **Cause:** the quorum was that of the segment's own members.
- **Fix:** a segment with fewer members than the cluster's write quorum commits nothing and counts as stalled. A takeover also needs that many copies of its tail.
- **Test:** `SegmentWriterTest.OneCopyCommitsNothingOnceTheClusterHasGrown`.
- **Cost:** ingest waits for one roll when a second node joins, and for as long as that node is unreachable.
