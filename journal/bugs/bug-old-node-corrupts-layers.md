# A node of an earlier release left wrong layers

- **Found by** an independent tester (a model).
- **Symptom:** After a late upgrade of one node, queries gave 500 and filtered exports were wrong.
- **Cause:** The tile function and messages changed without a new RPC version.
- **Fix:** RPC version 2, which no earlier release speaks. The negotiation of flags for 0.1.0 is gone.
- **Test:** `RpcWireTest.InvalidHelloIsRefusedWithItsReason`.
- **Cost:** Collectors must be upgraded with the nodes.
