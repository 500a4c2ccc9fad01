# A peak and a drill-down disagreed with the numbers that were clicked

- **Found by** an independent tester (a model).
- **Symptom:** a peak of 98,666 opened as 2,216; Back to live forgot the selection; a drill-down silently ignored the
  filters.
- **Cause:** peaks and drill-downs have no filters, but the view kept them.
- **Fix:** a peak opens without filters, and Back to live restores the selection. A peak whose interval exceeds 5 s says
  so, and a drill-down says that it ignores the filters.
- **Test:** `test_peak_opens_without_filters_and_back_to_live_restores_them` in tests/console/test_attribution.py.
- **Cost:** none.
