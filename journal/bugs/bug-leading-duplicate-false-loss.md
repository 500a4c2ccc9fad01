# A leading duplicate datagram was a false loss at a follower's restart

- Found by: a variant of the stream model of `test_sample_stream_model.py`.
- Symptom: One unknown loss, if the last collected capture was gone and the next began with a copy of its last datagram.
- Cause: Whether the capture continues the sequence was decided by the read before the session, which cannot recognize the copy.
- Fix: The read with the feed's state decides.
- Test: `test_leading_duplicate_is_no_loss_after_a_restart_of_a_follower`
- Cost: None.
