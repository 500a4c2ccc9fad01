# The middle of a repeated fragmented datagram counted twice

Found by an independent tester (a model).

- **Symptom.** 1,200 of 3,300 samples counted twice.
- **Cause.** Only a first fragment was recognized as a copy.
- **Fix.** The reassembler records the prefix up to the end of each fragment.
- **Tests.** `SflowTest.InterruptedCopyOfThreeFragmentsCountsOnce`.
- **Cost.** One hash per fragment.
