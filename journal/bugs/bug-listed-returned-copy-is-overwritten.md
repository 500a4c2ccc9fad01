# Repair overwrote the only copy of lost records on a listed node

- **Found by** an independent tester (a model).
- **Symptom:** a node returned with the whole file, in which one record was corrupt. Within 10 s repair replaced it by the records before the loss. A regression against 0.4.0.
- **Cause:** only the removal of unlisted copies looked for lost records, and only by the file's length. A loss also ended for all records or for none, and a drain did not wait for an unlisted copy.
- **Fix:** every copy is searched for lost records directly before it is replaced or deleted, and each record that is found leaves the loss. A node with an unexamined copy is neither drained nor `safe_to_stop`.
- **Tests:** `test_returned_copy_with_a_corrupt_record_ends_the_loss_of_the_others`, `RandomLossTest`. The script passes with `prefix`. With `suffix` only the corrupt record stays lost, but the script fails, because it expects 95% of the file's size and that record's payload is 8%.
- **Cost:** see [complete copies](../accepted-losses.md#cost).
