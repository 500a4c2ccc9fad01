# Uploaded, mirrored and reused files of a directory

All were found by an independent tester (a model). The tests are in `tests/system/test_replaced_files.py`, and failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A ring of compressed `.hdr` files overwrote unread files, and no loss was stated. | Without timestamps, any file with the same stem was a copy. | A copy must have the same first 16 headers. | `test_unread_compressed_hdr_file_whose_name_is_reused_is_a_loss` |
| Without `--follow`, a partly written record of a preallocated file counted with zeros as its addresses, and the complete file was refused. | Only a follower left out a record that ends in padding. | Every reader does. | `test_partly_written_record_of_a_preallocated_file_is_not_sent` |
| A mirror's complete `0.pcap.gz` was sent after `1.pcap`, which reordered windows and gave a false sFlow loss. | No file waited for a compressed one beside its original, which was shorter. | They wait for one that was moved in or closed. | `test_compressed_file_precedes_the_successor_of_its_shorter_original` |
| Each unread version of a `.hdr` file that rsync replaced was a loss. | Versions were recognized only by timestamps. | A file of the same path and first headers that is no shorter is a version. | `test_longer_version_of_an_unread_hdr_file_is_no_loss` |
| An upload that was repeated from its start was a loss. | The truncation was judged before the new content began. | The decision waits up to 1 s for the first packet. | `test_upload_that_is_repeated_from_its_start_is_no_loss` |
| The removal of an empty file that had been moved in was a loss. | Such a file was presumed to be written. | A listing that finds it empty corrects that. | `test_empty_file_that_was_moved_in_is_no_loss` |
| A restarted follower stated a gap whose captures the feed had. | The gap was measured from the directory's last committed capture. | It is measured from the end of the consecutive captures that follow that one. | `test_captures_that_were_collected_from_another_directory_are_no_gap` |
| A collected `.hdr` file that was deleted before a restarted follower reached it was a loss. | Only a capture was compared with the earlier run's listing. | Both are. | `test_collected_hdr_file_that_is_deleted_after_a_restart_is_no_loss` |
| The deleted compressed copy of a `.hdr` file that had been read was a loss. | Copies were recognized only by timestamps. | The first headers identify them too. | `test_deleted_copy_of_a_hdr_file_that_was_read_is_no_loss` |
| A capture without packets that was deleted within 1 s was a loss. | It could have been written since its last listing. | A closed one is presumed unchanged, as an idle one is. | `test_deleted_capture_with_only_a_file_header_is_no_loss` |
| A compressed file that `rsync --partial` left was damaged at once. | Its modification time is 0. | The change time replaces that value. | `test_partial_file_of_rsync_that_is_completed_is_no_loss` |

Cost: About 180 bytes of memory per listed file. A file can wait 1 s longer behind a compressed copy or a truncated file.
