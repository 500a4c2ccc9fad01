# The console omitted silent and missing feeds

- **Found by** an independent tester (a model).
- **Symptom:** no silent mark for `index=latest`; Pin removed the marks; a retired feed counted as silent.
- **Cause:** answers to an index have no `silent_feeds` or `missing_feeds`.
- **Fix:** a live cut takes the feeds' states from the status, and a pin carries its marks.
- **Test:** `test_silent_missing_and_retired_feeds_stay_marked` in tests/console/test_attribution.py.
- **Cost:** a pin may have a suffix, which 0.2.0 cannot read. Earlier pins still open.
