# A segment with an intact unlisted copy got `data_loss`

- **Found by** a review (a model), and reproduced with a disk that missed `recover`.
- **Symptom:** a window got a final 500 although that disk had its record.
- **Cause:** reads and repair asked only the nodes that the chain lists for the segment.
- **Fix:** before it reports a loss, a read asks all other nodes, and etcd confirms that the placement has not changed. After a transfer has found a
  record unreadable, repair also reads from the other nodes. Within an epoch, equal positions hold equal records, and both stop at the segment's recorded end.
- **Test:** `test_copy_on_a_disk_that_missed_a_recovery_is_read_and_repairs_others`.
- **Cost:** one request per node and one etcd read before each `data_loss`. A lost record gets 503 while etcd or any node is unreachable.
