# Ingest took the space of a copy that repair had deleted

- **Found by** an independent tester (a model). 0.2.0 has it, and [the repair without a second file](bug-replacement-file-keeps-disk-full.md) reintroduced it.
- **Symptom:** with two nodes, one bit flip on a nearly full disk left a third of a segment with a single copy. A later flip on the other disk gave `data_loss`.
- **Cause:** repair deleted the corrupt copy, ingest took part of the freed space, and the full disk refused the rest of the new copy.
- **Fix:** a transfer that deleted a copy while only one other is complete restores it with urgent requests, which may use the reserve. Ingest cannot take that space.
- **Test:** `SegmentWriterTest.RemovedCopyMayUseTheReserveIfOnlyOneOtherIsComplete`.
- **Cost:** the disk can use its reserve, or exceed its quota, by up to the size of the deleted copies. That can exhaust a reserve that is no larger than they are,
  and the publisher and takeovers need it. These writes use the replication connection, still at `repair_rate`.
- **Interruptions:** the new file's header has the optional field `restores_removed_copy`, so a later transfer continues in the reserve
  (`test_interrupted_repair_restores_a_deleted_copy_on_a_full_disk`).
- **Open:** nothing records the deletion until that file exists. Giving the reserve to every repair would exhaust it.
  `test_repair_that_stops_before_its_first_write_continues_on_a_full_disk` is expected to fail.
