# A forced takeover kept the retention floor above the log's end

Found by an independent tester (a model).

- **Symptom.** Found three times. The next 132 million packets expired as they were acknowledged.
- **Cause.** The takeover lowered the end but not `valid_floor`, and the nodes' floors of parts and floor markers could only rise.
- **Fix.** `LogHead::set_end` moves back everything beyond the new end, for every takeover, and through `record_truncation` for a recovery and a restore. The next takeover thus also corrects a head that 0.4.0 left. A node's floor of parts follows the leader's in both directions; a lower one takes effect once it is durable, since a restart with the old one would delete the new parts. A marker with a higher floor, or a corrupt one, is written again. Keeping the floor out of open segments was rejected: it would not help logs whose floor is there already.
- **Test.** `test_parts_that_follow_a_takeover_below_the_floor_are_kept`, `PartStoreTest.PartsAboveALoweredFloorSurviveARestart`, `ReplicaTest.FloorMarkerIsWrittenAgainAfterATruncationBelowItsValidFloor`.
- **Cost.** A feed with a truncation and a floor audits its parts even if it has none.
