# An idle feed without a write quorum had no `problem`

- **Found by** an independent tester (a model).
- **Symptom:** It was `silent`, although its next batch got 503.
- **Cause:** Only a stalled append counted as a lack of quorum.
- **Fix:** A leader also reports a problem while fewer nodes than a write quorum are up.
- **Test:** `test_idle_feed_without_a_write_quorum_is_unavailable`.
- **Cost:** None.
