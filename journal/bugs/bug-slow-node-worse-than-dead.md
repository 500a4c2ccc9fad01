# A slow node cost more than a dead one

Found by an independent tester (a model), and on separate machines.

- **Symptom.** One throttled node of six delayed queries by 6 to 12 s. A second slow machine of 28 kept its tiles for 30 to 60 s, with thousands of refusals.
- **Cause.** The detector saw only delay, which recovery work causes too, so it protected every node during any rebuild, including the slow node's own. It ran only on the publisher, which could be the slow node. An overloaded node still evaluated earlier cuts.
- **Fix.** A measure of speed, a second node that checks the publisher, and the same placement as after a failure ([overload-control](../overload-control.md)). The collapse at 2 billion packets/s on poor machines remains.
- **Test.** `NodeSpeedTest`, `ClusterSimulationTest.TwoSlowNodesDelayNoQueryByThreeSeconds`.
- **Cost.** 20 calls per second per cluster, from feature version 5. Up to a third of the nodes can be overloaded, instead of a quarter. Earlier small windows of an overloaded node come from parity.
