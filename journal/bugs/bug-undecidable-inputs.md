# Inputs that a collector cannot decide (open)

Found by earlier runs. In each row, the collector sees the same files and the same feed in both cases, and the right
results differ. These are arguments, not failed implementations. The tests are in tests/known_issues.

| Test | One case | The other | Result |
|---|---|---|---|
| test_overlap_within_one_timestamp_counts_once | Ten packets of one microsecond are exported to both files. | A mirror port delivers them twice in that microsecond, and the file rotates in between. | Appended, because rotated files must be accepted whole. |
| test_pipe_of_release_0_1_0_counts_once | 0.1.0 read this capture from a pipe. | It read other packets with the same addresses. It stored no timestamps or cursor for a pipe. | Appended. A refusal would hit every backlog after an upgrade. |
| test_capture_deleted_while_its_predecessor_remains_is_a_loss | The deleted file had packets. | The link was idle, and the deleted file had none. | No loss. Neither the gap nor the numbering of the names tells them apart. |
| test_hdr_file_deleted_while_no_collector_runs_is_a_loss | The deleted file had packets. | It was empty, or never existed. | No loss |
| test_renamed_capture_is_recognized_after_retention | A collected file is renamed, and another is deleted. | Both are deleted, and an uncollected one of the same period is moved in. | Refused. Without a deletion it is [recognized](bug-renamed-capture-after-retention.md). |
| test_crash_on_a_hdr_pipe_is_a_loss | The next pipe skips the unacknowledged headers. | It continues at the feed's `next_sequence`, as in tests/promises/collectors.py, and nothing is lost. | No loss. A mark like that of a running capture would be false after every such restart. The producer sees the broken pipe. |
| test_crash_before_the_first_acknowledgement_is_a_loss | A collector without a spool read packets during an outage, and crashed. | No collector ran. | No loss. It has no storage and no peer, and not reading would only move the loss to the producer. |
| test_pipe_that_is_repeated_after_it_was_spooled_counts_once | The `.hdr` pipe is repeated. | The next packets have the same headers. | Appended |
| test_capture_after_a_clock_correction_is_accepted | The file is new. | It is an excerpt of the deleted capture, whose digest cannot be checked against a part. | Refused |

Stating a loss for the deleted files would state one at every restart on an idle link. The directory's change time does not help,
because deleting a collected file changes it too. After a clock correction, the modification time does not help, because a
second capture program with a filter writes an excerpt at the time of its packets.

The renamed capture and the clock correction would be decidable with more state: a digest per file that outlives retention, and a digest per packet.
