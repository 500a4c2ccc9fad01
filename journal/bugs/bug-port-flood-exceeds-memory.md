# A drill-down into a flood with random ports took twice the memory limit

Found by an independent tester (a model).

- **Symptom.** Nodes of 192 MiB reached 591 MiB.
- **Cause.** A marginal's job was sized by links, and reserved nothing until it had finished.
- **Fix.** Jobs are sized by entries and reserve first. The cache borrows its memory, the sums of candidates are bounded, and flat services go through the exchange. See [the design](../attacks-with-ports.md).
- **Tests.** `AllocationTest.JobsAllocateWhatTheyReserve`, `test_one_link_with_millions_of_services_stays_within_the_smallest_memory_limit`.
- **Cost.** A ranking can wait for memory, and then get 429.
