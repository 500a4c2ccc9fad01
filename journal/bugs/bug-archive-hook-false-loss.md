# An archived compressed copy was stated as a loss

- Found by: an independent tester (a model). It was a regression since 0.2.0.
- Symptom: under `--follow`, `zstd F && mv F.zst ARCHIVE && rm F` added one unknown loss per collected capture.
- Cause: `DirectoryWatcher` defers the removal of a moved file until it cannot get a new name. By then its original was gone.
- Fix: the watcher records at the move whether the compressed file is newer than a listed original, which may have been moved too.
  A transient file with another name, such as `F.tmp`, remains a loss: its content is unknown, and could be a capture.
- Test: `test_archived_compressed_copy_is_a_loss_only_if_its_original_is`.
- Cost: none.
