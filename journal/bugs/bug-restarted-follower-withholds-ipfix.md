# A restarted follower sent nothing from a file without a template

- Found by: an independent tester (a model)
- Symptom: 990 records waited for the next rotation, and SIGTERM gave status 0 without them.
- Cause: The read that precedes the session waited for a header, which needed the templates of that session.
- Fix: That read of a growing file returns after its first records. The extended stream model then showed a false unknown loss: the time of the first record stood for that of the first sample, so the next file seemed to follow a deleted one. The second read now corrects that time.
- Test: `test_follower_uses_stored_templates_for_a_growing_file` failed without either change.
- Cost: None.
