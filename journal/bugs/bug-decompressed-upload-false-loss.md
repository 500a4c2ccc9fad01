# A followed upload that bzip2 or lz4 decompressed was a false loss

- **Found by** an independent tester (a model). It is a regression of [the fix of silent losses](bug-followed-silent-losses.md).
- **Symptom:** `bzip2 -d` or `lz4 -d --rm` ran on an upload before its turn. The feed had every packet, and one unknown loss per file.
- **Cause:** `File::may_exceed` compared modification times in nanoseconds. These programs copy only the seconds, so the archive seemed newer than its output.
- **Fix:** a file also replaces an archive if its modification time is exactly the archive's in whole seconds, and its change time is no earlier than the archive's.
  A shorter original that preceded the archive still gives a loss.
- **Test:** `test_file_with_the_truncated_time_of_a_deleted_archive_replaces_it_only_if_written_later`.
- **Cost:** times do not prove a length. A shorter file that arrives after the archive, with its name, its first packets and exactly that truncated time, was taken for its output, until [sizes were measured](bug-deleted-upload-hides-loss.md).
