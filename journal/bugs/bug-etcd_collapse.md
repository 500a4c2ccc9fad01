# A slow etcd stayed unreachable in a large cluster

**Found by** a developer (a model), while reproducing the collapse of hundreds of nodes that lack processors: `bench overload --nodes 100 --feeds 32 --rate 5M --duration 36s --analysts 15` on 4 cores.

**Symptom:** every node lost etcd for about 40 s, although the excess traffic lasted 6 s. Each then asked all others about its credentials and feed names: 20,700 calls, most on new connections. That is probably where most of the 228,000 sockets of 400 overloaded nodes came from.

**Cause:** a read that took over 3 s closed its connection, and was sent to each of the other four members in turn, on new connections. The polls of 100 nodes thus became several hundred TLS handshakes per second, which kept etcd too slow for the next reads.

**Fix:** with cells, a request may take 15 s, and the hedge delay may grow as far. That delay still starts at 150 ms, so the failure of one member is bypassed as fast as before.

| One run each | Nodes that lost etcd | Handshakes that etcd saw abandoned | Requests abandoned | Table reads between nodes | etcd's CPU time |
|---|---|---|---|---|---|
| Before | 100 | 2,581 | 9,573 | 20,740 | 43 s |
| After | 0 | 0 | 0 | Under 1,000 | 31 s |

**Test:** `EtcdClientTest.OneOfManyClientsWaitsLongerForASlowMember`.

**Cost:** with cells, a request that is pending while a node is cut off from all of etcd fails later. The node's polls have their own timeout, so it reports the loss as soon as before.
