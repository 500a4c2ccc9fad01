# K23: a file that was written and deleted unseen was no loss

- Found by: an earlier run.
- Showed as: Listed as a known limit.
- Cause: The directory was listed only between files.
- Fix: A thread lists it during waits. At a restart, a gap between the directory's last collected capture and its oldest remaining one is an unknown loss. A .hdr file that is deleted while no collector runs leaves no trace and is not stated. See also bug-file-deleted-between-listings.md.
- Tests: tests/system/test_rotated_files.py: test_file_that_was_deleted_while_stopped_is_a_loss, test_files_keep_their_order_and_identity_during_an_outage.
- Cost: A long pause in the traffic at such a restart is also stated as a loss.
