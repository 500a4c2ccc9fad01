# A baseline's loss was not shown

- **Found by** an independent tester (a model).
- **Symptom:** constant traffic read +100%.
- **Cause:** only the shown cut had marks.
- **Fix:** the baseline has the same marks. With mixed sampling rates, each feed's rate is compared too, which has no
  test.
- **Test:** `test_baseline_states_its_loss_or_why_it_is_absent` in tests/console/test_attribution.py.
- **Cost:** none.
