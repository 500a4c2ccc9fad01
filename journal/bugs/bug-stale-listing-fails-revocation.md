# A cut-off node listed outdated credentials

**Found by** an independent tester (a model), with `stale_listing_fails_revocation`.

**Symptom.** `admin remove-credential` printed "does not exist" for a credential that it had just revoked.

**Cause.** The command lists the credentials first, to tell a lost response from a mistyped name. A cut-off node answered that listing
for its whole lease, although an addition waits only 2 s for it.

**Fix.** The listing gets 503 once the node can have missed a completed change, as an unknown token does. The client then asks another node.

**Test.** `test_cut_off_node_lists_no_credentials_once_it_can_have_missed_one`, which fails without the fix.

**Cost.** A node that reaches neither etcd nor half of the nodes refuses the listing after 2 s instead of 10 s.
