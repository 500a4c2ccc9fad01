# The publisher's log ignored a disk that the rebuild had lacked

Found by an independent tester (a model).

- **Symptom.** After a rebuild without one inventory and the loss of another disk, the logs `publisher`, `rollups` and `labels` needed a forced takeover.
- **Cause.** The missing node was a member only of the reopened segments of feeds, because a longer copy would pass the truncation that the rebuild records for the publisher.
- **Fix.** The first takeover moves that truncation to the end that it adopts. From feature version 5, the missing node is a member for these logs too.
- **Test.** `test_disk_that_a_rebuild_lacked_supplies_the_end_of_a_feed`.
- **Cost.** None.
