# The repeat of an expired batch gets 409 (open, no fix in bounded space)

- **Found by** [comparing the documents](../document-contradictions.md): ING2 acknowledges every repeat, and ING3 refuses a batch in deleted data.
- **Symptom:** after retention and a restart, a repeat gets 409 `overlap` with the log's end. It is not counted again.
- **Cause:** a batch's range and digest are in its record, which retention deletes.
- **Test:** `test_repeat_of_an_expired_batch_is_a_duplicate` is expected to fail.

ING2 acknowledges a repeat and only a repeat. Let a client send N batches, each with one of two contents. Any two of those 2^N
histories differ in some batch, which is a duplicate after one and must be refused after the other. So the cluster must keep at
least N bits forever, and in practice a range and a digest per batch. N has no limit, whereas `retention_size` and the disks do.

| Alternative, not implemented | Why it fails |
|---|---|
| Acknowledge every batch below the floor | A client that restarts at sequence 0 with new packets gets 200 for packets that are never stored. |
| Keep every digest | The disks fill with data that retention cannot delete. |
| Keep the last K expired digests | The same 409 follows K batches later. |
| Keep a Bloom filter | It saturates, and then acknowledges other content. |
| Keep a Merkle root | Clients would have to store and send proofs, which existing ones do not. |

Where the answer cannot be known, the refusal loses nothing, and its message names the retention floor.
