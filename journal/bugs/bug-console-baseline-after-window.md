# A fast feed's baseline was later than its window

- **Found by** an independent tester (a model).
- **Symptom:** with `index=latest`, a rise read -60%.
- **Cause:** the baseline counted back from the last packet of any feed.
- **Fix:** if a window was no longer its feed's newest when the cut ended, each feed's baseline counts back from its own
  window.
- **Test:** `test_each_feed_is_compared_with_its_own_past` in tests/console/test_attribution.py.
- **Cost:** one window listing per such baseline, and one more per feed if the times differ.
