# A flipped bit added a false audit record

- **Found by** an independent tester (a model).
- **Symptom:** `ana` became `anc`, and all three nodes stored both.
- **Cause:** Records had no checksum.
- **Fix:** Record format 2 has one. A damaged record counts as absent and is restored; the file is verified at each start, read and `scrub_interval`. Damage from before the upgrade cannot be detected.
- **Test:** `test_damaged_record_is_not_listed_and_is_restored` and `AuditFileTest.NoFlippedBitYieldsARecord`.
- **Cost:** A new format, to which a node converts its file once.
