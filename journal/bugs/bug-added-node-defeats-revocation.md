# An added node let a revocation succeed although a cut-off half kept accepting the token

- **Found by** a review (a model) of the quorums of the credential table, and reproduced with a partition.
- **Symptom:** two of four nodes were cut off from the others and from etcd, and a fifth was added. A removal got 200, and 15 s later both still accepted the token.
- **Cause:** the change needed 3 of 5 nodes and the cut-off side 2 of 4, so the quorums were disjoint.
- **Fix:** a change needs a majority of the [stored voters](bug-replaced-hosts-block-revocation.md) of each node that does not answer.
- **Test:** `test_added_node_completes_no_revocation_that_half_of_the_others_lack` fails without the fix.
- **Cost:** such a removal gets 503 until the cut-off nodes return or are removed.
