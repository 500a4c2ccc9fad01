# Busy nodes were marked down

**Found by** a benchmark run of 400 nodes at 2 billion packets/s, which marked nine live nodes down. A reviewer (a model) listed the rules that can do so. Which one fired is unknown, so each was reproduced in the detector's simulation.

| Cause | Fix | Test in `failure_detector_test.cc` |
|---|---|---|
| A witness has no membership connection to the target, so on a congested link its handshake alone misses the deadline, and all twelve confirm the silence. | A witness reports any other response that it got from the target during the probe, and the silence then counts a quarter. With cells, two holders of the target's cell are witnesses, because only 40 of 400 nodes ever call it. | `NodeThatAnswersOnlyItsHoldersMayDelayItsHeartbeats` |
| A probe's answer was discarded after one timeout, so slow witnesses looked dead, and after 4 s the observer marked its successors down alone. If they answered in time, it marked itself down. | The call waits four timeouts. Late answers from two failure domains make any verdict without a majority take four times as long. | `ObserverWithLateAnswersMarksNeitherItsPeersNorItselfDown` |
| An overloaded node had the normal timeout, as target and as observer. | Three times that. It has no roles that a mark-down would move. | `OverloadedNodeMayBeSilentThreeTimesAsLongUnlessItCrashes` |
| Timeouts doubled only if a node rejoined within 5 s, which a saturated one does not. | With cells, each batch of mark-downs from the third in 20 s doubles them. Restarted nodes do not count. | `MarkDownsWithoutRefutationLimitFurtherOnesInCells`: 75 of 100 stalling nodes were marked down before, and at most 25 now |

**Not fixed:** a node that answers nobody for 0.5 s, without earlier evidence, cannot be told from a paused one, and is marked down. So is an observer that alone cannot reach a peer for 4 s while all other answers are prompt.

**Cost:** a refused connection and a single pause are detected as fast as before. With cells, a pause after three other failures within 20 s takes 1.1 s or more. `PeerProbeResponse.is_busy` is new, and 0.4.0 ignores it.
