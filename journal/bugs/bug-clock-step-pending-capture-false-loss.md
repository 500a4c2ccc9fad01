# At a backward clock step, a capture that the same command sent next was stated as lost

- Found by: an independent tester (a model), as `clock_step_false_sample_loss`
- Symptom: File 0 was collected, file 1 written, the clock set back by 30 s, and file 2 written. `collect DIRECTORY` gave all 300 samples and 100 lost packets.
- Cause: Since e42b2b6, a gap at a clock step is measured from the capture that was committed last. File 2 sorts first, so file 1, or the rest of a file 0 that has grown, was not yet in the feed.
- Fix: That gap is a loss only if the command has no other capture left to read. Otherwise the behavior is that before e42b2b6.
- Test: All six cases of `test_gap_at_a_clock_step_that_a_pending_capture_fills_is_no_loss` failed before.
- Cost: None in speed or format.
- Open: A real gap exactly at the step is not stated if another capture is pending, even one that the feed already has. Timestamps do not show whether that capture fills the gap, and a stated loss cannot be withdrawn. The loss would have to wait in the cursor until all pending captures are read; that was not written. The expected failure is `test_gap_at_a_clock_step_before_a_pending_capture_is_a_loss`.
