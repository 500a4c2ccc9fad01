# The console altered or mishandled typed text

- **Found by** an independent tester (a model).
- **Symptom:** `1.2.3.4 5` became `1.2.3.45`; Escape applied a draft; a huge offset gave a blank page or endless
  loading.
- **Cause:** text was trimmed at each key, losing the focus applied the draft, and times beyond the range of `Date`
  threw.
- **Fix:** text is trimmed on submission, Escape discards the draft, and such offsets get a message.
- **Test:** `test_typed_text_is_neither_altered_nor_applied_by_escape` in tests/console/test_attribution.py.
- **Cost:** none.
