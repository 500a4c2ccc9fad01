# Inputs that a collector cannot decide (open)

Found by earlier runs. In each row, the collector sees the same files and the same feed in both cases, and the right
results differ. These are arguments; no fix was tried. The tests are in tests/known_issues/test_input_recognition.py.

| Test | One case | The other | Result |
|---|---|---|---|
| test_overlap_within_one_timestamp_counts_once | Ten packets of one microsecond are exported to both files. | A mirror port delivers them twice in that microsecond, and the file rotates in between. | Appended, because rotated files must be accepted whole. |
| test_pipe_of_release_0_1_0_counts_once | 0.1.0 read this capture from a pipe. | It read other packets with the same addresses. It stored no timestamps or cursor for a pipe. | Appended. A refusal would hit every backlog after an upgrade. |
| test_capture_deleted_while_its_predecessor_remains_is_a_loss | The deleted file had packets. | The link was idle, and the deleted file had none. | No loss. Neither the gap nor the numbering of the names tells them apart. |
| test_hdr_file_deleted_while_no_collector_runs_is_a_loss | The deleted file had packets. | It was empty, or never existed. | No loss |
| test_renamed_capture_is_recognized_after_retention | A collected file is renamed. | It is deleted, and an uncollected one of the same period is moved in. | Refused |
| test_capture_after_a_clock_correction_is_accepted | The file is new. | It is an excerpt of the deleted capture, whose digest cannot be checked against a part. | Refused |

The last two would be decidable with more state: a digest per file that outlives retention, and a digest per packet.
