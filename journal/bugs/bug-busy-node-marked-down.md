# Busy nodes were marked down

Found in a benchmark of 400 nodes. The causes were found by reading, by a model.

- **Symptom.** Nine live nodes were marked down in an overload.
- **Cause.** Not confirmed. A witness waited 250 ms whatever the observer's timeout was; an overload closed the heartbeat connections; and their new TLS handshakes waited for the starved workers.
- **Fix.** The probe carries the observer's timeout, those connections stay open, and handshakes have a thread of normal priority. The benchmark was not repeated.
- **Test.** `ClusterViewTest.WitnessWaitsAsLongAsTheObserverAsks`, `RpcTest.DisconnectLeavesTheKeptTrafficClass`, `RpcTest.ServerWithBlockedWorkersAcceptsConnections`.
- **Cost.** One thread per process. While timeouts are extended, detecting a pause takes up to half a timeout longer.
