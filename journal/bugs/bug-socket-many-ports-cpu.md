# An sFlow socket with thousands of ports used a whole core

- Found by: an independent tester (a model)
- Symptom: 100 switches of 48 ports, sampled in both directions at 2,000 datagrams/s, took 7.8 s of CPU in 8 s, and 4.6 s before e42b2b6.
- Cause: Each read serializes the ports for its cursor, and a read often had one datagram. e42b2b6 raised that state from 2.5 to 32 KiB, and compresses it.
- Fix: A read keeps receiving until 1 ms per 2,560 bytes of exporter state has passed since the previous one. Each cursor still has the exact state. The same load takes 2.7 s. Caching each switch's serialized ports instead gave 6.3 s.
- Test: `SflowListenerTest.LargePortStateLimitsTheReadRate` failed before.
- Cost: Up to 12 ms of latency for a socket with that much sFlow or IPFIX state.
