# A loss before an added feed's first scrape raised no alert

- **Found by** an independent tester (a model).
- **Symptom:** `lost_packets` was 10 without `TrafmatPacketsLost`.
- **Cause:** Both comparisons needed an earlier, lower sample.
- **Fix:** Any loss counts in the first 10 minutes of a feed that a node listed later than its other feeds. An old loss still raises no alert in a new Prometheus.
- **Test:** `tests/alerts/alerts_test.yml`.
- **Cost:** Each evaluation reads three days of `trafmat_feed_configured`.
