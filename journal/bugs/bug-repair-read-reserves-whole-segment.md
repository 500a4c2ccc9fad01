# A repair's read reserves the rest of its segment

- **Found by** an independent tester (a model).
- **Symptom:** after one crash, reservations reached 290 to 319 MiB against budgets of 128 to 179 MiB. Resident memory did not.
- **Cause:** the new charge for reads of other nodes ignored `max_bytes`.
- **Fix:** it is at most `max_bytes` and one record.
- **Test:** `TransferMemoryTest.ReadForAnotherNodeReservesOnlyItsResponse`, which fails without the fix.
- **Cost:** none.
