# One node's expired certificate stops commands and collectors

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**Symptom.** After one of three certificates had expired, 7 of 15 commands, a running `follow`, and the collectors of that node's feed exited with 1.

**Cause.** Every failed TLS handshake was `kUnauthenticated`, which no client retries. And the node kept its logs, because its open connections outlast the certificate.

**Fix.** A server certificate outside its validity period is `kUnavailable`. That alone left the collectors retrying, because the forwarding node needs a new connection too.
So the node's polls of etcd now fail once its certificate has expired, which moves its logs. That is only a preference: if all certificates expire together, no log moves.

**Tests.** `test_clients_avoid_a_node_whose_certificate_has_expired`, `RpcTlsTest.ExpiredCertificateOfAServerIsRetryable`.

**Cost.** If every certificate has expired, a command fails only after its timeout, with the same message.
