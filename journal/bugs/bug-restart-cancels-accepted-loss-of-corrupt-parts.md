# A restart cancelled the accepted loss of corrupt parts

- **Found by** an independent tester (a model).
- **Symptom:** after one holder restarted, the frames left `lost_ranges`, their windows got 500, no node was `safe_to_stop`, and `backup` failed until the operator accepted the loss again.
- **Cause:** a starting node lists its corrupt parts until it reads them. The leader took the listing as proof that the frames were readable, which [ends an acceptance](../lost-parts.md).
- **Fix:** a confirmed loss ends only once the leader has read the frame, at the repair rate. A failed read makes the holders find the damage, and the range is audited again.
- **Test:** `PartAuditorTest.RestartedHolderThatListsCorruptPartsEndsNoAcceptance`.
- **Cost:** frames whose disks return are read once, one at a time, and get 410 until then.
- **Not covered:** a rebuild of etcd forgets which frames were lost. Its acceptance can end before the scrub has found the corrupt parts, and must then be repeated.
