# A returned copy was deleted when its verification failed

- **Found by:** an independent tester (a model), by reading. The test below then reproduced it in one of two runs.
- **Symptom:** the only file with the records of an accepted loss was deleted if one of them turned out corrupt after its node had reported the file as whole.
- **Cause:** repair listed the copy, failed to read it, found three complete short copies, and removed the surplus one.
- **Fix:** repair only unlists a copy of a segment with a loss. The audit then removes it unless it has lost records.
- **Test:** `test_returned_copy_that_fails_its_verification_is_kept`. Corrupting the file before the node's start did not trigger the bug.
- **Cost:** one more audit of that node.
- **Since then** [complete copies](../accepted-losses.md#complete-copies) have replaced this fix, and `test_returned_copy_with_a_corrupt_record_ends_the_loss_of_the_others` its test.
