# After an accepted loss, a backup failed while any node was down

- **Found by** an independent tester (a model), in the explicit record of accepted losses ([accepted-losses](../accepted-losses.md)).
- **Symptom:** each backup exited with 1 and wrote no manifest, also beside a drained node.
- **Cause:** it requested the lost records first, and the cluster confirms a loss only while every node answers.
- **Fix:** `LogCopier::fetch_records` requests no accepted range. At feature version 4, where a loss cannot be accepted later, `recover --force-takeover` now names the raise that it needs instead of only "unchanged"; that message has no test.
- **Test:** `test_parts_of_a_lost_segment_outlast_the_acceptance`
- **Cost:** a backup lacks a lost record that has returned until the leader has found it. No format changed.
