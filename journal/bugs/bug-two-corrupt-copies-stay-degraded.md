# Two copies that were corrupt in different records stayed degraded

- **Found by** an earlier run.
- **Symptom:** on two nodes, the segment stayed readable, but was never repaired.
- **Cause:** repair deleted a corrupt copy before it restored it, so it needed every record on the other copies.
- **Fix:** if the other copies lack a record, the target is a source too. The new request `kReplace` writes a second file, and renames it over the copy
  once it is complete and durable.
- **Test:** `DiskDamageTest.TwoCopiesThatAreCorruptInDifferentRecordsAreRepaired`, which was an expected failure.
- **Cost:** a replica operation in RPC version 2, and the space of one segment during such a repair.
