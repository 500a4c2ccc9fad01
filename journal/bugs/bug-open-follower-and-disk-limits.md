# Open limits of followers, piped archives and unwritable disks

Each remains after an earlier fix or was reported with one, and was reproduced on the real programs. None is fixed.
The expected failures are in `tests/known_issues`, and the [README](../../README.md#known-issues) names them.

| Observation | Cause, from reading the code | Test file |
|---|---|---|
| A piped zip archive whose first read had 90 bytes added 198 packets, 4 of them valid. | The [content check](bug-hdr-check-depends-on-read-size.md) does not delay a live stream. | `test_piped_archives.py` |
| With two of five nodes unable to spill, a level-26 query still got 503 after 10 s. In a longer run it was answered once the first node's overload had ended. | Only one node in eight can be overloaded. | `test_unwritable_disks.py` |
| A takeover stored 18 MiB on a node that had reached `disk_quota`. | A pair's open segment [needs a second copy](bug-restart-exhausts-disk-reserve.md). | The same |
