# A request for a forced takeover never expired

- **Found by** a review of the fix of [force-takeover-depends-on-clock](bug-force-takeover-depends-on-clock.md).
- **Symptom:** if the command and all nodes were killed just after the request, the next takeover was forced, however late, and
  could discard batches of nodes that had not started yet.
- **Cause:** only the command withdrew the request.
- **Fix:** a node accepts it only within 20 s, by its monotonic clock, of a takeover of that log that failed in the same process for
  lack of copies. Any other claim clears it, and a running command repeats it after the next failure.
- **Test:** `test_request_from_before_a_restart_of_all_nodes_forces_no_takeover`.
- **Cost:** one more failed takeover if the log changes its leader during the command.
