# A range with a relative start was marked fixed

- **Found by** an independent tester (a model).
- **Symptom:** its numbers changed at each load.
- **Cause:** only the end was examined.
- **Fix:** it is marked "moving start", refreshes, and can be pinned.
- **Test:** `test_range_with_a_relative_start_is_not_fixed` in tests/console/test_attribution.py.
- **Cost:** none.
