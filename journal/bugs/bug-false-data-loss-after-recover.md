# Intact parts got `data_loss` after `recover`

- **Found by** an independent tester (a model).
- **Symptom:** windows got a final 500 while the nodes to which repair had moved their parts had not started yet.
- **Cause:** the locator did not wait for nodes without an incarnation, and `recover` lists all nodes without one.
- **Fix:** a loss needs an answer from every node of the placement, in the round whose holders were read. etcd must then confirm that the
  placement has not changed, because an outdated one can lack a node.
- **Test:** `test_lost_parts_are_final_only_once_every_recovered_node_has_answered`. The outdated placement has no test.
- **Cost:** one etcd read before each `data_loss` of parts. Lost parts get 503 while etcd is down or a listed node has never started.
