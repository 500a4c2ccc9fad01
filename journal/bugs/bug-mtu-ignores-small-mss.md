# `--mtu` undercounted connections with a small MSS

Found by an independent tester (a model).

- **Symptom.** 892 of 2,369 segments, without a loss.
- **Cause.** Each segment was assumed to fill the MTU.
- **Fix.** `SegmentSizes` reads the MSS of each SYN, and splits that connection's packets by it. Cursors of releases up to 0.3.0 are still verified without it.
- **Tests.** `StreamSourceTest.MergedPacketIsSplitByTheSegmentSizeOfItsHandshake`.
- **Cost.** With `--mtu`, a pipe's buffer keeps up to 128 bytes of each packet instead of 24. A connection whose handshake the command has not read is still split by the MTU.
