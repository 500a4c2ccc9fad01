# A slow lookup of a lost host kept etcd members from starting

- **Found by:** an independent tester (a model). A regression from 0.2.0.
- **Symptom:** with one of three hosts down and 5 s per failed lookup of its name, a rebuild or the restart of a replaced member formed no quorum.
- **Cause:** `trafmat etcd` resolved its peers on the thread that answers them, and its HTTP requests shared one resolver thread.
- **Fix:** both use `resolve_address` ([mechanism](bug-slow_lookup_of_lost_host_blocks_connections.md)). Each probe starts when its own lookup ends.
- **Test:** `EtcdStartupTest.BlockedLookupOfOnePeerDoesNotPreventAMajority`.
- **Cost:** a peer whose lookup exceeds 3 s counts as unreachable in that round of queries.
