# One lost record stopped the repair of a feed's later parts

- **Found by** an independent tester (a model).
- **Symptom:** after all copies of an old segment were deleted, replaced disks got no parts. Replacing three in turn lost windows that had been intact.
- **Cause:** a failed read of manifests ended the visit without a change, so the audit chose the same range forever.
- **Fix:** a batch reports the unreadable range: the lost records, found by bisection, or for any other error the rest of the segment.
  That range stays due, and the audit continues behind it.
- **Test:** `test_parts_after_a_lost_manifest_are_repaired`.
- **Cost:** up to about 30 reads of single records per attempt while a record is corrupt in all copies.
