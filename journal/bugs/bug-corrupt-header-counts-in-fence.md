# A copy with a corrupt file header counted as intact in a fence

Found by an independent tester (a model), by reading.

- **Symptom.** A takeover could accept the file of an interrupted transfer as proof that no further record was committed.
- **Cause.** The lost `restored_end` read as 0.
- **Fix.** Such a copy counts as partly restored, unless its node is the only member. It still supplies records.
- **Test.** `LogFaultTest.CopyWithACorruptHeaderDoesNotProveTheEndOfItsSegment`.
- **Cost.** A corrupt header and a lost disk in one group of three need a forced takeover after a restart.
