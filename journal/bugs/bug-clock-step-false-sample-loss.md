# After a backward clock step, a collected capture was stated as lost

- Found by: an independent tester (a model)
- Symptom: Captures at seconds 100, 50 and 110 gave 100 false lost packets.
- Cause: The predecessor was chosen only by time.
- Fix: The capture that was committed last is the predecessor if it extends the latest one's sequence. Its templates apply whatever its time if the sequence continues exactly.
- Test: `test_capture_after_a_backward_clock_step_is_no_loss` failed before.
- Cost: None.
- A gap at the step itself was not stated, because an older capture from before a restart of the exporter also has an earlier time and higher numbers. The cursor now has each sFlow sub-agent's uptime, in a field that was 0. If that exceeds the step and has not decreased, there was no restart. `test_sflow_uptime_distinguishes_a_clock_step_from_an_older_capture[clock_step]` failed before.
- Open: With a shorter uptime, both histories give the same bytes, as in the expected failure `test_gap_at_a_backward_clock_step_is_a_loss`. IPFIX has no uptime, and a restart can set its export time back. Within one command, a capture that overlaps its predecessor in time resets the sequences; no fix was written for that.
