# A starting node read its RPC method table while it grew

- **Found by** ThreadSanitizer, in `test_copy_of_the_stopped_nodes_restores_the_cluster`.
- **Symptom:** a data race and a use after free in `RpcServer::State::find_method` when a node restarted with a slow etcd. The node could crash at its start.
- **Cause:** the credential and feed name stores begin to poll before the other services exist. If etcd does not answer in time, they ask every node, including their own. That local request read the method table while the main thread inserted handlers and rehashed it.
- **Fix:** a mutex guards the table until `RpcServer::start()`, after which it is constant.
- **Test:** `RpcServerTest.LocalRequestsSucceedWhileHandlersAreRegistered`, which fails under ThreadSanitizer without the fix.
- **Cost:** one atomic load per request.
