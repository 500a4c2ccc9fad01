# Frames of a misspelled feed name block a spool

- **Found by** an independent tester (a model).
- **Symptom:** every later collector of that directory exits with 1.
- **Cause:** `GroupQueue::resolve_feed` fails on a stored name that does not resolve.
- **Fix:** such frames stay in the spool with a warning. That is safe now that [no other run covers them](bug-cloned-spool-discarded.md).
- **Test:** `test_spool_of_a_misspelled_feed_name_does_not_block_a_collector`.
- **Cost:** they do not count toward `--spool-size`, and follow later packets if they are ever delivered.
