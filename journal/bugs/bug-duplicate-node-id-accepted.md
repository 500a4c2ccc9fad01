# A copy of a running node's configuration was not refused

- **Found by** an independent tester (a model).
- **Symptom:** two processes kept displacing each other.
- **Cause:** the check was skipped if the listed address was the node's own.
- **Fix:** before it listens, a node asks its own address which process answers. A displaced process asks the same before it rejoins.
- **Test:** `test_copy_of_a_running_node_on_another_host_is_refused` in `tests/system/test_etcd_loss.py`.
- **Failed attempt:** the first version also took a node of another cluster at the listed address for a duplicate, which a
  parallel test run showed (`ClusterViewTest.NodeOfAnotherClusterAtTheListedAddressIsNoDuplicate`).
- **Cost:** a start waits up to 3 s if the node's own address drops connections.
