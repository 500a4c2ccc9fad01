# The holders of an audit record from an outage of etcd could be removed

- **Found by** an independent tester (a model).
- **Symptom:** a reveal was answered during an outage of etcd, or within 100 ms of the failure of its three holders. They counted as `drained`, and after their removal the listing was empty and complete.
- **Cause:** only the holders knew of the record, and wrote their [expected keys](../audit-expected-keys.md) to etcd after the answer.
- **Fix:** a request is answered only once etcd names the record's holders (`audit/appended/`), or half of the eligible nodes store the record itself. The removal check and a node's start read those keys too.
- **Test:** `test_record_from_an_etcd_outage_outlasts_its_replicas`, and the case with stale keys of `test_node_with_the_only_copy_of_a_record_is_not_drained`. The earlier expected failure asked that the removal be refused. It now succeeds, and the listing has the record.
- **Cost:** one write to etcd per request, of at most 500 ms. A record from an outage stays on all nodes that answered.

| Option | Verdict |
|---|---|
| Wait for etcd | Stops `reveal` during an outage. |
| Refuse a removal whenever the stopped nodes can be a write quorum | Any two failed nodes would leave a permanent, mostly false statement of loss. |
| Send the key to witnesses | Needs a new message and file, and only states the loss. |
| **etcd, or else the record on half of the nodes** | Chosen. Nodes of 0.4.0 accept it, and the record survives. A token already needs etcd or half of the nodes after 10 s, so it refuses little more. |

- **Not covered:** all those nodes fail before the outage ends, and are removed. A majority would not help either. The remaining nodes then have the same state as if nothing had been revealed, so only the second option could state it.
