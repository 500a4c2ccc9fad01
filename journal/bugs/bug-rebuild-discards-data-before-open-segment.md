# A rebuild of etcd discarded a feed's history if the lost segment preceded the open one

Found by an independent tester (a model).

- **Symptom.** `recover --accept-data-loss` moved the retention floor past the gap, and the nodes deleted all earlier segments.
- **Cause.** If only a header's `commit_end` proves the records after a gap, `select_run` starts a new pass there, and that pass ignored `marks_gaps`.
- **Fix.** The run of the previous pass is joined to the new one across a lost segment. The records after the gap are selected as before.
- **Test.** `ChainReconstructionTest.MarkedGapBeforeAnOpenSegmentKeepsTheEarlierSegments`.
- **Still open.** If batches commit during the roll, no `commit_end` reaches the open segment. It then looks like an interrupted roll, whose records were never committed, and is omitted and reported (tests/known_issues/test_lost_segment_before_open_segment.py). No fix was tried: the inventories hold no later commit point.
- **Cost.** None.
