# One lost record stopped the repair of a feed's later parts

- **Found by** an independent tester (a model).
- **Symptom:** after all copies of an old segment were deleted, replaced disks got no parts. Replacing three in turn lost windows that had been intact.
- **Cause:** a failed read of manifests ended the visit without a change, so the audit chose the same range forever.
- **Fix:** a batch reports the unreadable range: one record or, by bisection, those whose headers are unreadable too.
  That range stays due, and the audit continues behind it. A first version bisected by payloads, and only after `data_loss`. A second tester
  showed that it skipped the frames between two lost records, and the rest of a segment while any node was down.
- **Test:** `test_parts_after_a_lost_manifest_are_repaired`.
- **Cost:** three reads per attempt while a record is unreadable, and up to about 30 while its header is corrupt in all copies.
