# A new cluster's report began a minute before it

- **Found by** an independent tester (a model): `field/report_precedes_cluster`.
- **Symptom:** rates were diluted about sevenfold after 10 s.
- **Cause:** the recorder's first search, one minute back, was stored as the start of the recorded period.
- **Fix:** the period begins with the recorder, or with an earlier interval that has packets.
- **Test:** `test_report_begins_with_the_cluster`.
- **Cost:** none.
