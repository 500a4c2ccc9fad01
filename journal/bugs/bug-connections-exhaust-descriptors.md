# Idle connections took the descriptors of storage

- **Found by** an independent tester (a model).
- **Symptom:** The first half of `descriptor_limit_stops_writes`: 4,100 idle connections made `open` fail.
- **Cause:** The HTTP limit ignored `RLIMIT_NOFILE`, and RPC connections had none.
- **Fix:** HTTP takes at most a third of the descriptors; RPC handshakes and collectors a sixth each.
- **Test:** `test_idle_connections_leave_descriptors_for_storage`.
- **Cost:** With a hard limit of 4,096, a node holds 1,365 HTTP connections.
