# A socket collector that began during an outage adds a skipped header at its stop

- **Found by** that test.
- **Symptom:** `next_sequence` was one higher than the number of samples.
- **Cause:** the collector did not count its own spooled frames' sequence numbers as stored, and stored them again with a marker.
- **Fix:** it counts them.
- **Test:** `test_spool_survives_restarts_during_an_outage`, unchanged.
- **Cost:** none.
