# A long range through a large node takes a small node past its memory limit

- **Found by** an independent tester (a model). 0.4.0 has it too.
- **Symptom:** with nodes of 256 MiB and 16 GiB, a job that the large node coordinated took the small one to 473 MiB.
- **Cause:** the coordinator derived the step from its own budget. Each node summed a whole step in memory, without a reservation, before it spilled the sum.
- **Fix:** the step and every other shared size derive from the lowest budget ([unequal-memory.md](../unequal-memory.md)). A step is summed and spilled in pieces, as merges of runs were. The tester's script peaks at 158 MiB.
- **Test:** `AllocationTest.RangeJobSpillsAStepThatExceedsTheBudget`, and `test_large_node_refuses_a_label_table_that_a_small_node_cannot_load` for the lowest budget.
- **Cost:** the placement has one more field. In an unequal cluster, shorter ranges become jobs, and their steps are smaller. The time of jobs was not compared.
