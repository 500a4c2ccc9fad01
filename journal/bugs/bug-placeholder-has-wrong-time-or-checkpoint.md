# Placeholders had a late time, or cost the records of a log without checkpoints

- **Found by** an independent tester (a model), in [complete copies](../accepted-losses.md#complete-copies). Both were regressions, and neither was released.
- **Symptoms:** after a restore, the time of a single lost record selected the preceding one. A rebuild or a restore dropped the intact label tables of release 0.4.0 before a lost last one.
- **Causes:** a loss of one sequence number has one placeholder, which got the time of the following record. A last placeholder without a checkpoint was taken for a wholly lost segment, but those tables have none.
- **Fixes:** that placeholder has the preceding record's time unless the exact one is known. A rebuild drops only a wholly lost segment, and only in a log that has checkpoints.
- **Tests:** `test_time_of_a_single_lost_frame_gets_410_after_a_restore`, `LogWithoutCheckpointsKeepsItsLostEnd`.
- **Cost:** none.
