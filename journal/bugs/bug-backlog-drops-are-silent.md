# Drops in the kernel's backlog were not stated

- **Found by** an independent tester (a model).
- **Symptom:** with receive packet steering, 33 to 49% of a burst was missing, with `lost_packets=0`.
- **Cause:** only `rx_missed_errors` and `rx_fifo_errors` were read. A full backlog, and drivers such as ENA and virtio, count in `rx_dropped`.
- **Fix:** `DropEstimator` reads all counters of drops before the socket, also of the devices below the interface ([interface-drops.md](../interface-drops.md)).
- **Tests:** `drop_estimator_test.cc`, `PacketsThatTheDriverDropsAreLost`, and the control `CapturedFramesOfUnknownProtocolsAreNotLost`.
- **Cost:** one comparison per packet, and a read of `/proc/net/softnet_stat` every 200 ms. A card's drops are stated about 100 ms later.
