# A leader from before a recovery overwrote a log's head

- **Found by** an independent tester (a model).
- **Symptom:** the feed refused to serve after the old leader's pending update applied.
- **Cause:** the update compared only a revision, and a rebuilt etcd uses revisions again.
- **Fix:** every transaction also requires a branch key that only the process's own generation has ([etcd-history.md](../etcd-history.md)).
- **Test:** `EtcdHistoryTest.RecoveryAdmitsOnlyTheDisksThatItSawOrMissed`.
- **Cost:** see [etcd-history.md](../etcd-history.md).
