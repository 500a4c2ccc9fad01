# A follow cursor skipped the windows that replaced discarded ones

- **Found by** an independent tester (a model).
- **Symptom:** after a forced takeover, an older cursor got 400, and later continued at its index.
- **Cause:** a cursor did not state which history of the feed it belonged to.
- **Fix:** a position has the epoch of the feed's last rollback. One that a later rollback has discarded gets 410, with the cursor of the replacing windows. Rewinding it silently would make a program that builds its own cursors loop.
- **Test:** `test_cursor_skips_no_window_that_replaced_a_discarded_one`.
- **Cost:** only a feed with a rollback gets the third field. A position without it gets 410 inside the discarded range, even if it postdates the rollback.
