# A collector that started on a link without carrier took the outage for observed time

- **Found by:** an independent tester (a model).
- **Symptom:** An outage of 8 s left no loss.
- **Cause:** Only later losses of the carrier were counted.
- **Fix:** A missing carrier at the start is one unknown loss.
- **Tests:** `test_start_on_a_link_without_carrier_is_one_loss`.
- **Cost:** None.
