# Open limits of followers, piped archives and unwritable disks

Each remains after an earlier fix or was reported with one, and was reproduced on the real programs. None is fixed.
The expected failures are in `tests/known_issues`, and the [README](../README.md#known-issues) names them.

| Observation | Cause, from reading the code | Test file |
|---|---|---|
| A follower was stopped before the turn of a deleted file: 200 of 300 packets and no loss. Without the stop, the loss is stated. | `lost_files_` is only in memory. | `test_followed_files.py` |
| An incomplete `.gz` upload beside its shorter, read original was deleted: no loss, whether it was open or closed. | Without a trailer, it looks like an interrupted compression of the original. | The same |
| A `.hdr` upload was repeated in place: all 10,000 packets, and one false loss. | `find_replacement` needs a timestamp. | The same |
| An unread copy with two gzip members, or an `.xz` copy with a later time, was deleted: a false loss. One member or the original's time gives none. | [Nothing proves](bug-followed-silent-losses.md) that the copy is no longer. | The same |
| With 10,000 collected files, a restarted follower sent nothing for over 90 s on three shared cores. An earlier report had 156 s, and 54 s for 0.2.0. | Not profiled. `find_next_file` and `open_input` visit every listed file for each input. | The same |
| A piped zip archive whose first read had 90 bytes added 198 packets, 4 of them valid. | The [content check](bug-hdr-check-depends-on-read-size.md) does not delay a live stream. | `test_piped_archives.py` |
| With two of five nodes unable to spill, a level-26 query still got 503 after 10 s. In a longer run it was answered once the first node's overload had ended. | Only one node in eight can be overloaded. | `test_unwritable_disks.py` |
| A takeover stored 18 MiB on a node that had reached `disk_quota`. | A pair's open segment [needs a second copy](bug-restart-exhausts-disk-reserve.md). | The same |
