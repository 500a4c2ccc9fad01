# Any token could make a node allocate 250 MiB per connection

- **Found by** an independent tester (a model).
- **Symptom:** Four connections took a 256 MiB node to 1,028 MiB.
- **Cause:** `Channel` allocated the body before the method and its access were checked.
- **Fix:** The server admits a request from its header, and skips the body of a refused one. Connections of collectors, and their unsent responses, are bounded too. Node-only methods still trust nodes, and without TLS every local process counts as a node. The script now passes merely because it speaks RPC version 1, so the test repeats it with version 2.
- **Test:** `test_large_rpc_messages_of_a_token_are_not_allocated`, which fails on 0.2.0 with version 1 in its hello.
- **Cost:** An ingest request has at most 98 MiB.
