# The console lost a pinned window or a report's period

- **Found by** an independent tester (a model): `W1, W2, W8`.
- **Symptom:** another level or more feeds showed earlier windows, without the flood. A report's address opened the live window, by packets.
- **Cause:** a pin became `at` its last packet's time, which precedes its publication. The link carried neither the period nor the weight.
- **Fix:** a level converts the pin's indexes. Added feeds get theirs from a time range at the pin's end. Links of a report carry its period, group and weight.
- **Test:** `test_pinned_view_keeps_its_time_for_other_feeds_and_levels`, `test_report_is_shown_and_downloaded`.
- **Also** W3, W4, W6, W7, W9 and W10: a pin of the Labels page has its table and version, a label table as `group` opens that page, and its matrix scrolls. Health states what an unhealthy
  cluster can lose. A comparison with an unrecorded period lists no changes, and has the change in bytes. A date alone is midnight. Their tests are in `tests/console`.
- **Open:** W5, W10's cut-off heading, and W11's name of the feed without ports.
- **Cost:** one small query per pinned view.
