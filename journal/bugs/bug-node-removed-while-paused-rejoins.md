# A node that was removed while paused rejoined with its old disk

- **Found by** an independent tester (a model).
- **Symptom:** after the process had resumed, its next start added the node again.
- **Cause:** the process saved the new membership, which lacks it, and so erased the evidence that its start checks. A join also
  added a node that was removed between the process's check and its commit.
- **Fix:** a file that lists the node is never replaced by one that does not. A join states whether the node was a member, and
  then never adds it. A running process exits when it learns of its removal.
- **Tests:** `test_node_that_was_removed_while_paused_does_not_return` in `tests/system/test_recover.py`, and
  `ClusterViewTest.NodeThatIsRemovedDuringItsStartDoesNotJoin`.
- **Cost:** a field of the join request, in the unreleased RPC version 2.
