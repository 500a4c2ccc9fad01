# A compared report mixed samples and represented packets

- **Found by** an independent tester (a model): `answers/compared_report_mixes_units`.
- **Symptom:** `skipped_by_reason` was 50 beside 50,000 represented packets.
- **Cause:** the report's unit came from both periods, and that of its lost and skipped packets from one.
- **Fix:** both use the report's unit, and are null with mixed rates.
- **Test:** `test_comparison_across_a_change_of_rate_states_no_skipped_samples`.
- **Cost:** none.
