# A deleted compressed file was judged by its trailer and its time

- **Found by** independent testers (models) and a review of [the previous fix](bug-decompressed-upload-false-loss.md).
- **Symptom:** no loss was stated for a deleted incomplete upload that exceeded its collected original, nor for a deleted archive beside a shorter file
  with a later or truncated modification time. A deleted copy with two gzip members, or with another format and a later time, was a false loss.
- **Cause:** the content of a deleted file was unknown.
- **Fix:** the follower keeps a descriptor of each listed file. `RemovedFileScanner` decompresses a deleted, unread file that has an uncompressed version, and the sizes are compared.
- **Tests:** `test_deleted_incomplete_upload_that_exceeds_its_original_is_a_loss`, `test_deleted_archive_that_exceeds_a_later_file_is_a_loss`, `test_deleted_unread_copy_of_a_read_file_is_no_loss`.
- **Cost:** up to 16,384 descriptors and four threads. A deleted file's disk space is freed at the next listing or after its scan, and not while the follower is suspended. Later files wait for the scan.
- **Open:** beyond the descriptor limit, or if a scan lasts over 1 s after a stop request, the trailer and the time still decide (`test_deleted_upload_beyond_the_descriptor_limit_is_a_loss`).
