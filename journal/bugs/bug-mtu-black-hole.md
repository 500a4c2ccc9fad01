# A link that dropped large packets stopped feeds and queries

- **Found by** an independent tester (a model).
- **Symptom:** On the publisher's link, live queries stopped while the fault lasted. On another node's, a healthy node marked itself down.
- **Cause:** Heartbeats and probes were small, so they passed on a path that carried no data.
- **Fix:** A heartbeat and its response have 9,216 bytes of padding, unless such a heartbeat was answered in the last second. Witnesses and rejoining nodes use the same heartbeats.
- **Test:** `test_node_behind_an_mtu_black_hole_is_marked_down`.
- **Cost:** About 37 kB/s per node and direction.
