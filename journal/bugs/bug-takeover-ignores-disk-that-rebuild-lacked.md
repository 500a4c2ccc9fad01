# A forced takeover discarded windows of a disk that the rebuild had lacked

Found by an independent tester (a model), in unreleased code.

- **Symptom.** etcd was rebuilt without one node's inventory, that node started with its disk, and another disk was lost. The feed blocked, and the forced takeover discarded three windows that the running node had.
- **Cause.** A [reopened segment](../unreplicated-tail.md) listed only the nodes of the inventories.
- **Fix.** The one missing node is also a member, for feeds without a recorded truncation.
- **Test.** `test_disk_that_a_rebuild_lacked_supplies_the_end_of_a_feed`.
- **What remains.** The publisher's log still needs a forced takeover then, because a longer copy would move the end of its truncation.
- **Cost.** One more member in a reopened segment, in the same format. It was not timed.
