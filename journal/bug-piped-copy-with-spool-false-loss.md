# A copy that is piped with the crashed pipe's spool leaves a false loss (open)

- Found by: an independent tester (a model).
- Symptom: The feed had 800 of 800 packets and one unknown loss.
- Cause: A pipe's writer delivers the spool's run marker before the first packet identifies the copy.
- Not fixed: The marker would have to wait for the pipe's data. That was not attempted.
- Expected failure: `test_piped_copy_of_a_spooled_pipe_is_no_loss`
