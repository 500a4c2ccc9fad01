# After a rollback, `backup --prune` deleted the last copy of lost records

- **Found by** an independent tester (a model), by reading.
- **Symptom:** a feed lost a closed segment and its end. The next backup omitted the earlier file with that segment, although the rollback began after it, and `--prune` deleted the file.
- **Cause:** only a file's last record showed which history it has, and the cluster had lost that record.
- **Fix:** such a file stays if all its records precede every lost period that the earlier manifest lacks. The log's truncations would give positions instead of times, but a rebuild of etcd forgets them.
- **Not covered:** the other logs, which have no lost periods; feature version 4; and a file that ends exactly where the rollback begins.
- **Test:** `test_rollback_drops_a_lost_file_only_if_it_discards_its_records`.
- **Cost:** that file's records are read once more.
