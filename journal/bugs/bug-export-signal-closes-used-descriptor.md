# An interrupted export closed a descriptor that was in use

- **Found by** ThreadSanitizer.
- **Symptom:** a data race between `close` in the signal handler and `write` on an event loop. No wrong output was observed.
- **Cause:** the handler closed the output to stop the writing thread. That freed the descriptor's number, so a socket that was opened before the exit could have received export bytes.
- **Fix:** the handler replaces the descriptor with a read-only one through `dup2`.
- **Test:** `test_interrupted_export_is_removed_from_a_redirected_file`, which fails under ThreadSanitizer without the fix.
- **Cost:** none.
