# A copy that is piped with the crashed pipe's spool leaves a false loss

- Found by: an independent tester (a model).
- Symptom: The feed had 800 of 800 packets and one unknown loss.
- Cause: A pipe's writer delivers the spool's run marker before the first packet identifies the copy.
- Fix: For a pipe and for `--follow`, the spool's last run marker waits until the first input is identified. The frames
  before it do not wait. A pipe with the capture of a marker is compared with the feed, and is never buffered.
- Tests: `test_piped_copy_of_a_spooled_pipe_is_no_loss` and `test_followed_copy_of_a_spooled_pipe_is_no_loss` failed
  before. `test_deferred_run_marker_delays_no_frame_and_is_one_loss` checks a real loss.
- Cost: The loss is stated when the next input begins, as it is without a spool.
