# A collector stalled while the nodes of its `cluster.json` were replaced

- **Found by** an independent tester (a model).
- **Symptom:** nothing was acknowledged after the drain of the last listed node.
- **Cause:** lookups used only the listed nodes, and never the former leader.
- **Fix:** each lookup returns all nodes' addresses, and the former leader is asked after four failures.
- **Test:** `test_collector_outlives_the_nodes_of_its_cluster_file`.
- **Cost:** a collector that sends nothing during the whole replacement learns no new address.
- **Failed attempt:** the addresses of the part layout, which is empty in a small cluster.
