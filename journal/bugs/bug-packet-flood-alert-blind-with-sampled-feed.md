# One sampled feed hid packet floods

- **Found by** an independent tester (a model).
- **Symptom:** no alert for 3 million packets to one destination.
- **Cause:** an interval of mixed rates had no packet peaks, but counted as covered.
- **Fix:** the feeds of each rate are evaluated again, and their counts added as represented packets. A cut in which one feed changed its rate counts as skipped.
- **Test:** `IntervalOfMixedSamplingRatesHasPacketPeaks` in `tests/query/query_service_test.cc`.
- **Cost:** a cluster of mixed rates evaluates each interval's packets twice. Its peaks of addresses and links are lower bounds, marked `mixed_rates`.
