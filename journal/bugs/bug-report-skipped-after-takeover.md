# A report omitted skipped packets and losses after a forced takeover

- **Found by** an independent tester (a model): `history/report_skipped_after_takeover`.
- **Symptom:** 3,000 skipped packets were missing from a period that was stated as exact.
- **Cause:** a truncation moved back the cursor's offset, but not its totals.
- **Fix:** the totals return to those of the last kept record.
- **Test:** `test_skipped_packets_after_a_forced_takeover_are_reported`.
- **Cost:** none.
