# Followed files that were lost without a statement

All were found by an independent tester (a model). All but the last are regressions of [an earlier fix](bug-followed-uploads.md), at least
for `.hdr` files. The tests are in `tests/system/test_replaced_files.py`, and failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The repeated upload of an unread capture was interrupted, and no loss was stated. | A version needed only the same first packets. | It must become as long. The decision waits while it is written. | `test_shorter_version_of_an_unread_capture_is_a_loss_unless_it_is_completed` |
| The deletion of an unread `.hdr` file with a smaller name than its predecessor was silent. | The predecessor's cursor covered it, because only existing files limited a cursor's listing time. | Lost and incomplete files limit it too. | `test_deleted_hdr_file_with_a_smaller_name_than_its_predecessor_is_a_loss` |
| So was that of a complete compressed file whose partial original had been read. | A copy needed only the same first packets. | The gzip trailer must have the original's size. Other formats need a modification time no later than the original's. | `test_deleted_compressed_file_that_exceeds_its_original_is_a_loss` |
| So was the removal of a closed file just after an append. | The decision used the state of the last listing. | A write event after the last listing makes a removal a loss. | `test_capture_that_gets_its_packets_and_is_removed_between_listings_is_a_loss` |
| A mirror that rewrote a compressed file every 0.5 s blocked all later files. | They waited for it to be idle. | It is read once its size and first 4 KiB have been the same for 1 s, and that content is not waited for again. | `test_compressed_file_that_is_never_idle_does_not_block_later_files` |
| `tcpdump -G` with a fixed name and without `-U` lost whole intervals silently. | Every listing saw an empty file, and discarded its write events. | A write, a close and another write that leave an empty file are a loss. | `test_capture_that_is_closed_and_truncated_between_listings_is_a_loss` |

Cost: Where nothing proves that no packet is missing, a loss is stated, which can be false. That concerns a deleted copy that
[cannot be measured](bug-deleted-upload-hides-loss.md), and an empty file that is truncated twice
within one listing interval. Later files wait for a shorter version while it is written, and for up to 20 s after its last write.
