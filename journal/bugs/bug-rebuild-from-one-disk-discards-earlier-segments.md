# A rebuild from one disk discarded every segment before a gap

Found by an independent tester (a model).

- **Symptom.** After an accepted loss and the loss of two hosts, the rebuild moved the retention floor past the gap, and the survivor deleted the only copies of earlier segments.
- **Cause.** Across epochs, only two closed copies proved a segment's end, and one disk has one.
- **Fix.** A successor that follows a committed record also proves the end, if it is of the same epoch or begins its own. A restored copy from within a later epoch, or one with a corrupt first record, proves nothing.
- **Test.** `ChainReconstructionTest.SuccessorProvesTheEndOfASingleCopyBeforeAMarkedGap`.
- **Cost.** None. The segment directly before the gap still counts as lost without two closed copies.
