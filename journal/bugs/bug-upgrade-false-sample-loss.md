# Captures that release 0.2.0 collected gave false losses after the upgrade

- Found by: an independent tester (a model)
- Symptom: A deleted capture was stated as lost, and a gap near the end of the last one was stated twice.
- Cause: Cursors of 0.2.0 have no sequence numbers and no backlog, and were ignored.
- Fix: Such a capture interrupts the sequences by its time range. The gaps that are open at its last sample, or at the end of a file that the feed has whole, close without a loss.
- Test: `test_deleted_capture_of_release_0_2_0_is_no_loss` and `test_gap_that_release_0_2_0_stated_is_not_stated_again` failed before.
- Cost: A real gap next to a deleted capture of 0.2.0 cannot be measured.
