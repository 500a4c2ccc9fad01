# A rebuild of etcd discarded the open segment after a lost one

Found by an independent tester (a model).

- **Symptom.** Under continuous load, `recover --accept-data-loss` ended the feed before the gap, and its sequence numbers were used again.
- **Cause.** No `commit_end` reached the open segment, so it counted as the result of an interrupted roll.
- **Fix.** A roll explains a gap only if no committed record is missing, and an earlier segment of the epoch has a file that was never closed. Otherwise the gap is marked as lost and the segment stays. That needs the newest epoch, because a lost takeover may have discarded the segments of an earlier one.
- **Test.** `test_rebuild_keeps_the_open_segment_after_a_lost_one`, `ChainReconstructionTest.OpenSegmentAfterAGapIsKeptUnlessARollExplainsIt`.
- **Cost.** If a segment is lost during a roll, batches that were in flight can become part of the stated loss.
