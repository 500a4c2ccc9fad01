# A cut-off node resolved names from a stale table

- **Found by** an earlier run, and reproduced by an independent tester (a model).
- **Symptom:** A reassigned name selected the old feed, and a new name gave 400.
- **Cause:** The table had no lease.
- **Fix:** The lease of [bug-k18-revoked-token.md](bug-k18-revoked-token.md). A name is called unknown only by a table confirmed within 2 s, and moving a name to another feed waits for the leases of unresponsive nodes.
- **Test:** `test_cut_off_node_resolves_no_feed_name`.
- **Cost:** Such a move takes 10 s while a node is down.
