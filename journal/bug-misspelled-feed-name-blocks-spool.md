# Frames of a misspelled feed name block a spool (open)

- **Found by** an independent tester (a model).
- **Symptom:** every later collector of that directory exits with 1.
- **Cause:** `GroupQueue::resolve_feed` fails on a stored name that does not resolve.
- **Fix:** none; the message now names the remedies. Skipping the frames was rejected without a trial: after four later runs the cursor would cover them, so a renamed feed's frames would be deleted undelivered.
- **Test:** `test_spool_of_a_misspelled_feed_name_does_not_block_a_collector`, expected to fail.
- **Cost:** none.
