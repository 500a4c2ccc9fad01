# A valid batch got 400 while two releases ran together

- **Found by** an independent tester (a model), in the fix of [bug-old-node-corrupts-layers.md](bug-old-node-corrupts-layers.md).
- **Symptom:** after one node of a 0.2.0 cluster was upgraded, it answered batches with `invalid_argument`.
- **Cause:** it passed on the code of its peer's refusal of the RPC version.
- **Fix:** between nodes, that refusal is `unavailable`. A collector still exits with the reason.
- **Test:** `RpcWireTest.NodeOfAnotherReleaseGetsARetryableRefusal`.
- **Cost:** none.
