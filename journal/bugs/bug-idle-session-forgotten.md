# After a failover, an older collector fenced an idle newer one

- **Found by** the [fix of the collectors' order](bug-older-collector-wins-after-outage.md), as its limit.
- **Symptom:** the newer collector exited as fenced.
- **Cause:** only records stored the newest session, and a record needs a header.
- **Fix:** the leader writes a new session to etcd before it confirms its leadership and answers. Without etcd it answers after at most 2 s and keeps retrying; the session is forgotten only if that leader also fails meanwhile.
- **Test:** `test_older_collector_does_not_fence_an_idle_newer_one_after_a_failover`.
- **Cost:** a new etcd key per feed, one read and write per collector start, and one read per takeover.
