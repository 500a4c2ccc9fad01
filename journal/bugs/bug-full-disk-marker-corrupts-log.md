# A failed sync marker made the next append overwrite acknowledged bytes

Found by an independent tester (a model).

- **Symptom.** On one node, ENOSPC between a batch's sync and its marker made the retry overwrite the previous record.
- **Cause.** `append_records` replaced its copy of the last partial page before its last step that can fail.
- **Fix.** The writer's state changes only after every step. Three more cases of the kind came from reading: the next append now overwrites all that a failed append or close may have left (valid records, which looked like corruption, or a footer, which hid later records); and a failed removal keeps the segment.
- **Test.** `WriteFaultTest` fails each `pwritev`, `fdatasync`, `fsync`, `fallocate`, `ftruncate`, `rename` and `unlink` of a workload in turn with ENOSPC, EIO and ENOMEM, with and without the write's effect, and reads every acknowledged record after a restart.
- **Cost.** The append after a failure is as long as the failed one.
