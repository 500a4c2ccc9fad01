# Feeds of small batches exceeded the memory limit at the end of a window

Found by an independent tester (a model).

- **Symptom.** With 16 feeds of 700-packet batches, nodes of 192 MiB reached 211 MiB.
- **Cause.** A merge of volumes held a decoded block of each of its 1,500 runs, and copies of them, without a reservation.
- **Fix.** It buffers at most 16 blocks, and merges more runs through intermediate tables. The peak is now 148 MiB.
- **Tests.** `AllocationTest.SumOfManySmallFramesAllocatesWhatItReserves`.
- **Cost.** The entries of such a merge are encoded once or twice more.
