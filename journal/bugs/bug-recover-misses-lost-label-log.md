# `recover` did not notice the loss of the labels' log

- **Found by** an independent tester (a model).
- **Symptom:** with all copies deleted, `recover` stated no risk, and the tables got 410.
- **Cause:** a log without its end has no gap.
- **Fix:** each table in the saved names must have its record. Otherwise `recover` needs `--accept-data-loss`.
- **Test:** `test_lost_label_log_needs_an_acceptance`.
- **Cost:** the acceptance removes the table's name. The first version kept it, and a tester found that every later rebuild needed the option again.
