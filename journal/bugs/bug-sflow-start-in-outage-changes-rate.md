# A collector that started during an outage raised the feed's sampling rate

- Found by: an independent tester (a model).
- Symptom: The feed changed from 1:100 to 1:1000, and nine in ten samples at 1:100 were discarded.
- Cause: Without a session, only spooled frames provided the earlier rate.
- Fix: The spool's `state` has the rate of the last run.
- Test: `test_socket_that_begins_during_an_outage_keeps_the_sampling_rate` failed before.
- Cost: One optional field, which is written when the rate changes. Without a spool and a session, nothing has the rate.
