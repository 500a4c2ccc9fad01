# A repeated move of a feed name did not wait for leases

- **Found by** a review of the code by a model.
- **Symptom:** the retry returned while an unresponsive node could still resolve the name to the old feed.
- **Cause:** the first attempt had already changed the table, so the retry did not look like a move.
- **Fix:** every request for a name that already resolves waits for the leases.
- **Test:** `test_repeated_move_of_a_feed_name_waits_for_leases`.
- **Cost:** giving a feed a name that it already has takes 10 s while a node is down.
