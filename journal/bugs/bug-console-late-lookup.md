# The console opened an earlier look-up's address

- **Found by** an independent tester (a model).
- **Symptom:** address A's traffic opened after the user had entered B, and typed text was erased.
- **Cause:** a request was dropped while another was pending, and every answer was applied.
- **Fix:** a pending look-up is shown. Another address, an edit or a change of view discards its answer.
- **Test:** `test_late_lookup_changes_neither_the_view_nor_the_field` in tests/console/test_attribution.py.
- **Cost:** none.
