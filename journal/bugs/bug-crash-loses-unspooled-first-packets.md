# A crash directly after a collector's start loses more than 750 ms despite a spool (open)

- **Found by:** the limit in [an earlier fix](bug-first-samples-wait-unspooled.md), then reproduced.
- **Symptom:** the spool has no packets if a collector is killed 2 s into an unanswered first lookup, or 0.9 s into a pipe's
  wait for its session. It has all after 4.5 s and 1.3 s. A following collector of a running capture's pipe states no loss.
- **Cause:** no frame is formed during `kCursorLookupTimeout` (3 s) or `kStreamSessionTimeout` (1 s).
- **Fix:** none attempted. Decoding needs the feed's sampling state, and a pipe waits so that a refusal consumes none of it.
- **Tests:** the expected failures in `tests/known_issues/test_unspooled_first_packets.py`.
