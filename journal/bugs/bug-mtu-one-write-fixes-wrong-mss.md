# One write selected the wrong MSS for a connection

Found by an independent tester (a model).

- **Symptom.** 1,212 packets for 850 segments, without a loss.
- **Cause.** One multiple of the sender's own MSS confirmed that size permanently.
- **Fix.** A multiple of only the receiver's MSS revokes the confirmation. From then on, each packet that does not fit the sender's size and whose count depends on the size is an unknown loss.
- **Tests.** `StreamSourceTest.MergedPacketIsSplitByTheSegmentSizeOfItsHandshake`.
- **Cost.** None. A write that wrongly confirms the receiver's MSS still decides permanently.
