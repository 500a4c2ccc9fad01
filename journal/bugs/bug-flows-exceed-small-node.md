# Ingest of flows with random ports takes a small node past its memory limit

- **Found by** an independent tester (a model). 0.4.0 has it too.
- **Symptom:** without a fault or a query, a node of 192 MiB reached 309 MiB beside a node of 8 GiB, and 208 beside an equal one.
- **Causes,** from heap profiles: the large node fetched the layers of moved tiles in requests of its own size, and the small one encoded 130 MiB of them without a reservation.
  A collector ended its frames by packets, so at 20 bytes per packet each had up to 40 MB, and a node held five messages of about 26 MiB.
- **Fix:** the holder bounds and reserves its response, requests follow the [lowest budget](../unequal-memory.md), and a collector ends a frame at the boundary at which it is expected to fit in its window.
- **Test:** `FrameSizerTest.KeepsAFrameWithinTheWindowOfASmallNode`, and the slow `test_ingest_of_flows_with_random_ports_fits_the_small_node`.
- **Cost:** this ingest takes about 40% longer on two nodes of 192 MiB. There are more frames where one would exceed the window of 8 to 24 MiB or more. The first frames after traffic turns into an attack are still large.
