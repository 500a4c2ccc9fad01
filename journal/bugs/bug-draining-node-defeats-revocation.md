# A revocation succeeded although a cut-off half kept accepting the token

- **Found by** an independent tester (a model).
- **Symptom:** Six nodes split into halves while one was draining. The removal got 200, and the half without etcd kept revealing with the token.
- **Cause:** A draining node that was marked down did not count. One side needed 3 of 5 nodes and the other 3 of 6, so the quorums were disjoint.
- **Fix:** Every node counts until it is removed.
- **Test:** `test_cut_off_draining_node_counts_against_the_majority_of_a_revocation`.
- **Cost:** While half of the nodes are drained and stopped but not removed, a revocation or feed name applies but gets 503.
