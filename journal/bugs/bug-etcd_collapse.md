# A slow etcd stayed unreachable in a large cluster

**Found by** a developer (a model), while reproducing the collapse of hundreds of nodes that lack processors: `bench overload --nodes 100 --feeds 32 --rate 5M --duration 36s --analysts 15` on 4 cores.

**Symptom:** every node lost etcd for about 40 s, although the excess traffic lasted 6 s. Each then asked all others about its credentials and feed names, mostly on new connections. That is probably where most of the 228,000 sockets of 400 overloaded nodes came from.

**Cause:** a read that took over 3 s closed its connection, and was sent to each of the other four members in turn, on new connections. New polls started regardless. The polls of 100 nodes thus became several hundred TLS handshakes per second, which kept etcd too slow for the next reads.

**Fix,** only with cells:

1. A request may take 15 s, and the hedge delay may grow as far. That delay still starts at 150 ms, so the failure of one member is bypassed as fast as before.
2. A node has one poll of each kind in flight, and a slow poll lengthens the interval.

I first took 1 for sufficient, after one run. The next run collapsed again, because etcd was slower than the polls arrived.

| One run each | `balance_interval` | Nodes that lost etcd | Abandoned handshakes | Abandoned requests | Table reads between nodes |
|---|---|---|---|---|---|
| Before | 1s | 100 | 2,581 | 9,573 | 20,740 |
| 1 | 1s | 0 | 0 | 0 | Under 1,000 |
| 1 | 0s | 96 | 774 | 5,664 | 33,781 |
| 1 and 2 | 0s | 0 | 0 | 0 | 5,491 |

**Test:** `EtcdClientTest.OneOfManyClientsWaitsLongerForASlowMember` for 1. Only these runs show 2.

**Cost:** with cells, a request that is pending while a node is cut off from all of etcd fails later, and the node notices the end of the fault later, by the time of a TCP retransmission. It reports the loss as soon as before.
