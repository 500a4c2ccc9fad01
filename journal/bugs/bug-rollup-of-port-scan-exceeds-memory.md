# The rollup of a port scan took twice the memory limit

Found by an independent tester (a model).

- **Symptom.** A node of 768 MiB reached 1,671 MiB.
- **Cause.** An interval with few links was one job, which decoded every entry of its volumes into one buffer.
- **Fix.** Jobs are also divided and reserved by entries, and add the services of a link while decoding.
- **Tests.** `AllocationTest.JobsAllocateWhatTheyReserve`, `test_one_link_with_millions_of_services_stays_within_the_smallest_memory_limit`.
- **Cost.** None measured.
