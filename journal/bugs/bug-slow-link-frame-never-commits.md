# A frame whose replication took over 10 s never committed

- **Found by** an independent tester (a model).
- **Symptom:** at 20 Mbit/s, a frame of 21 MB blocked its feed for as long as the links were slow.
- **Cause:** each retry had the same timeout, and waited behind the bytes of the attempts that had expired.
- **Fix:** a retry gets 10 s plus 2 s per MB, which doubles with each further timeout, up to 10 minutes. The reads of a segment transfer do the same.
- **Tests:** `SegmentWriterTest.RecordCommitsAlthoughItsTransferExceedsTheDiskTimeout` and `SegmentIsCopiedAlthoughItsReadExceedsTheDiskTimeout`.
- **Cost:** such a frame is sent twice. The first attempt keeps its timeout, so a stall is noticed as early as before.
