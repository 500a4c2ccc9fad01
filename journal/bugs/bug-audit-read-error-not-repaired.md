# An unreadable sector in `audit.jsonl` was never repaired

- **Found by** an independent tester (a model).
- **Symptom:** the node's file could not be indexed, so its records were not restored, and it took no part in comparisons.
- **Cause:** one read error failed the whole scan.
- **Fix:** the file is read by pages, and the lines of an unreadable page count as absent, so the other holders restore them. A listing reads those
  lines again, and names the node if all copies may be affected. The conversion of format 1 waits until every line is readable. An append skips an
  unreadable last page. Restored records are read back, and removed again if the disk cannot read them.
- **Tests:** `test_unreadable_records_are_restored` and `test_unreadable_records_without_a_copy_are_reported_and_kept`.
- **Cost:** one read of each restored record, and a field in the listing RPC.
