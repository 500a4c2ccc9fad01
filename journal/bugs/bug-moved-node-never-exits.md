# A process whose node had moved to another address never exited

- **Found by** an independent tester (a model), by reading.
- **Symptom:** it stayed down, kept its ports and its data directory, and still served HTTP.
- **Cause:** `Membership` only stopped trying to rejoin.
- **Fix:** it exits with the other process's address.
- **Test:** `test_paused_process_exits_once_its_node_has_moved_to_another_address`.
- **Cost:** none.
