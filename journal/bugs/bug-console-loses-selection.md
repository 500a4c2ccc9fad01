# The console lost a pinned window or a report's period

- **Found by** an independent tester (a model): `W1, W2, W8`.
- **Symptom:** another level or more feeds showed earlier windows, without the flood. A report's address opened the live window, by packets.
- **Cause:** a pin became `at` its last packet's time, which precedes its publication. The link carried neither the period nor the weight.
- **Fix:** a level converts the pin's indexes. Added feeds get theirs from a time range at the pin's end. Links of a report carry its period, group and weight.
- **Test:** `test_pinned_view_keeps_its_time_for_other_feeds_and_levels`, `test_report_is_shown_and_downloaded`.
- **Cost:** one small query per pinned view.
