# After a backward clock step, a collected capture was stated as lost

- Found by: an independent tester (a model)
- Symptom: Captures at seconds 100, 50 and 110 gave 100 false lost packets.
- Cause: The predecessor was chosen only by time.
- Fix: The capture that was committed last is the predecessor if it extends the latest one's sequence. Its templates apply whatever its time if the sequence continues exactly.
- Test: `test_capture_after_a_backward_clock_step_is_no_loss` failed before.
- Cost: None.
- Open: A gap at the step itself is not stated. An older capture from before a restart of the exporter also has an earlier time and higher numbers, and would give a false loss. `test_gap_at_a_backward_clock_step_is_a_loss` is an expected failure.
