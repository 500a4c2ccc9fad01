# Many collectors exceeded memory_limit

- **Found by** an independent tester (a model).
- **Symptom:** 64 collectors without the key took 256 MiB nodes to 442 MiB.
- **Cause:** Send windows were per feed, and nothing bounded their sum.
- **Fix:** The requests of each ingest method share a quarter of the budget, and wait before they are read. Raw frames have their own method: their handlers call the others on other nodes, so one share would deadlock. The script's peaks are now 164 to 169 MiB.
- **Test:** `RpcTest.IngestRequestsOfAllConnectionsShareOneMemoryLimit`.
- **Cost:** One semaphore operation per ingest request. Under overload, frames wait in the sockets, or are refused after 2 s and sent again.
