# A rebuild discarded the records between two accepted losses

- **Found by:** an independent tester (a model), with `random_losses.py 1 3 truncate,truncate`.
- **Symptom:** `recover` refused, and with `--accept-data-loss` lost the intact records of a segment that followed one loss and ended in another.
- **Cause:** the chain crossed a gap only to a closed segment, and a shortened copy is never closed.
- **Fix:** a segment that ends where an accepted loss begins counts as committed.
- **Test:** `test_rebuild_keeps_the_records_between_two_accepted_losses`.
- **Cost:** none.
