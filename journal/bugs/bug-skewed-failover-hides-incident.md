# A publisher with another clock cleared the traffic gauges

- **Found by** an independent tester (a model).
- **Symptom:** After a failover to a clock 90 s ahead, a scan left the gauges within 5 s, and no interval counted as skipped.
- **Cause:** The gauges selected the last minute only by the current publisher's clock.
- **Fix:** Each node remembers the publisher's clocks from its scrapes of the last minute, and takes the peaks of the last minute on each.
- **Test:** `test_gauges_keep_a_peak_after_a_clock_step`.
- **Cost:** One more read of the peak index per scrape, for a minute after a clock change.
- **Limit:** A node does not know a clock that none of its scrapes saw.
