# In a cluster of three, a node with a slow link was never relieved

Found by an independent tester (a model). With one link at 10 Mbit/s, the healthy nodes' queries got 503 for as long as the fault lasted.

- **Cause.** A transfer delay counted only if three peers reported it in one sample.
- **Fix.** With fewer peers, each transfer is compared with its sender's latest transfers to other nodes. If those are
  slow too, the sender is slow; otherwise the receiver is.
- **Test.** `OverloadDetectorTest.SlowLinkIsAttributedToItsNodeWithFewPeers`. The previous rule gives no delay for its inputs.
- **Result.** The node is overloaded after about 3 s, and 158 of 158 queries are answered. The same holds if it is the
  publisher, and with four nodes and one feed (157 of 157).
- **Cost.** Small clusters now also rebuild tiles after a transfer delay of about a second.
