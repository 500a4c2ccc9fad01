# The placement of a busy cluster never settled

Found by a [review of changed tests](../test-changes-review.md), in simulation only. With a mean utilization of 62 to 76% and nodes of unequal speed,
10 of 19 seeds still made 6 to 15 moves in the 200 s that began 400 s after the last disturbance. The limit is 3.

| Cause | Fix | Test |
|---|---|---|
| The roles of an overloaded node saturated another one, which was overloaded next. Each returned with 15% of its capacity, so the rest stayed saturated. | If the others cannot take its tiles, a node is relieved in steps by the `LoadController`, unless its delay reaches 3 s | `LoadControllerRandomTest.PlacementOfABusyClusterSettles`, `OverloadDetectorTest.NodeOfABusyClusterIsOverloadedOnlyAtThreeSeconds` |
| A feed that saturates any node moved to a new leader every 40 s | It stays with its second leader | `OverloadDetectorTest.FeedThatIsTooFastForAnyNodeStaysWithItsSecondLeader` |

**Result.** Of 101 seeds at each of three loads, all with 3 to 42 nodes settle. At the highest load, 2 of 60 such seeds failed with a limit of 80% for
the other nodes, and more with 90%. No real cluster was tried.

**Still open.** With 400 nodes and 64 feeds, 2 of 6 seeds make 4 to 13 moves at a mean utilization of 56%, and 2 fail at 63%. One feed takes up to 90% of a
node there, and a tile 5%, so the controller keeps correcting single nodes. `PlacementOfABusyClusterOf400NodesSettles` is expected to fail.

**Cost.** In a busy cluster, a node with a delay of 1 to 3 s keeps its roles until the controller has cut its capacity. With three nodes, that
applies once another node is 47% utilized.
