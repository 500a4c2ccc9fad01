# A rebuild of etcd discarded the intact records before a gap

Found by an independent tester (a model).

- **Symptom.** After the accepted loss of one closed segment, or with a corrupt first record in a segment, `recover` moved the retention floor past all earlier windows, and `backup --prune` then deleted them from the backup.
- **Cause.** Reconstruction kept only the last contiguous run, and read `extent`, which is empty in a copy whose first record is corrupt.
- **Fix.** Corrupt first records fill the gap after their predecessor, as in a takeover. From feature version 5, a gap in a feed becomes a segment with `lost_valid_begin`. Extending the predecessor instead would have stopped its repair, so that is done only where no id is free.
- **Test.** `ChainReconstructionTest.CorruptFirstRecordsFillTheGapAfterTheirPredecessor`, `MarkedGapKeepsTheEarlierCommittedSegments`, tests/system/recovery/test_lost_segments.py.
- **Cost.** The rebuild still needs `--accept-data-loss`. While retention keeps the gap, a backup to a new directory exits with 1.
