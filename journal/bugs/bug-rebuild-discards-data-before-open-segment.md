# A rebuild of etcd discarded a feed's history if the lost segment preceded the open one

Found by an independent tester (a model).

- **Symptom.** `recover --accept-data-loss` moved the retention floor past the gap, and the nodes deleted all earlier segments.
- **Cause.** If only a header's `commit_end` proves the records after a gap, `select_run` starts a new pass there, and that pass ignored `marks_gaps`.
- **Fix.** The run of the previous pass is joined to the new one across a lost segment. The records after the gap are selected as before.
- **Test.** `ChainReconstructionTest.MarkedGapBeforeAnOpenSegmentKeepsTheEarlierSegments`.
- **Continued** in bug-rebuild-discards-open-segment.md.
- **Cost.** None.
