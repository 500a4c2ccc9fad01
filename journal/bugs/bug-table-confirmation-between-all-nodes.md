# A slow etcd makes every node of a large cluster call every other

- **Found by** a run of K8's case with 400 nodes on one machine.
- **Symptom:** 400 nodes on 18 saturated cores stopped acknowledging after 25 s, and only 8 of them answered at the end of the run. With 100 overloaded nodes, `credentials.read` and `feed_names.read` were the most frequent calls, at 1,200 to 1,800 per second each. 0.2.0 has neither.
- **Cause:** after one late poll of etcd, a node asked all nodes to confirm both tables, at every poll. That opened a connection between each pair of nodes, which delayed the next poll further.
- **Fix:** a response states the age of the peer's own confirmation, which then also holds for the caller. Above 48 nodes, three delegates ask all nodes and the others ask the delegates. A node asks all itself once its confirmation is three fifths of a lease old. The same 100 nodes then made at most 340 calls per second for each table (one run, on shared cores).
- **Test:** `test_large_cluster_without_etcd_confirms_tables_without_calls_between_all_nodes`, which counted 441 calls without the fix, against a limit of 243.
- **Cost:** one optional field in the RPC protocol. Above 48 nodes and without etcd, an unknown token or feed name more often gets 503 than its final refusal.

With the fix, `bench reference --nodes 400 --memory-limit 192MiB --feeds 64 --rate 6M --analysts 30 --duration 45s` acknowledged all 270 million packets
on 28 saturated cores, and its 30 checked answers were exact. It missed the time limits, with a longest acknowledgement gap of 7.6 s. The first run had 300 analysts
and fewer cores, so the two do not isolate the fix. Neither shows K8's cause.
