# A node that could not spill kept its tiles

- **Found by** an independent tester (a model).
- **Symptom:** after another program had filled one of three disks, every node refused a level-27 scan window until that node was stopped.
- **Causes:** the load sample did not include failed spills. Older cuts also always went to their previous owners.
- **Fix:** a failed write or read of a spill file makes the node overloaded if a majority of the owners have writable disks. An evaluation that fails
  for that reason on a previous owner is repeated on the current owners.
- **Tests:** `test_node_that_cannot_spill_loses_its_tiles`, `OverloadDetectorTest.FailedSpillOverloadsANodeOnlyIfAMajorityCanWrite`,
  `EvaluatorTest.CurrentOwnersEvaluateACutThatItsPreviousOwnerCannotSpill`.
- **Cost:** a rebuild each time the node returns and fails again, at intervals that double up to 16 minutes. Two new fields in `NodeLoadResponse`.
- **Limit:** the node waits its turn while one node in eight is already overloaded.
