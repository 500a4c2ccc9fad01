# An etcd member that was paused or not restored overwrote a restored backup

- **Found by** an independent tester (a model), as limits of [an earlier fix](bug-readded-member-overwrites-restore.md).
- **Symptom:** the restored members served a key from after the backup.
- **Cause:** they kept etcd's cluster id, and voted for the member with the longer log.
- **Fix:** start ids increase, so a member knows that its data is older than its last start. It waits for a majority of such members, and all take the successor
  of the latest cluster id that any has had. In etcd 3.4.23, `restartNode` takes that id only from the write-ahead log's metadata, and `rafthttp` refuses
  peers with another. The log's checksums are chained, so the successor is an id with the same CRC-32C. Only that id is overwritten, within one sector
  per file. Rewriting all checksums would have hidden corruption and moved a torn tail.
- **Tests:** `tests/system/test_etcd_restore.py`, `EtcdClusterIdTest`.
- **Cost:** a member with an old disk, or without its `etcd.env.state`, needs a majority of the others to start. One that is restored without having run since
  the backup keeps the old id, and must be replaced or lose that file. The launcher depends on the first two records of etcd's log format.
- **Open:** a restore that includes `etcd.env.state` equals a restart, byte for byte. Plain `etcd` checks nothing, and an `etcd.env` that it refuses would
  break the deployments of 0.2.0. `test_unnoticed_restore_is_not_overwritten` shows both.
