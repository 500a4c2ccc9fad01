# A collected and deleted sample capture was stated as lost

- Found by: an independent tester (a model); the further cases by `test_counts_and_losses_match_the_model`. No release had it.
- Symptom: Collect captures 0 and 1, delete 1, add 2, and collect the directory: the samples of 1 were a loss. IPFIX records that waited for the rate in 1 could count twice. A capture that was collected again without its successor stated its last gap again. A gap or `drops` was not stated if its sequence first occurred in the new part of a grown file, or in a later file than its exporter.
- Cause: The decoder passed its state from file to file, whatever the feed had in between.
- Fix: `SampleHistory` asks the feed's cursors (`SampleIndex`) whether another input has continued one of its exporters. If so, it forgets the sequences, and the backlog if that input took it over, and the next capture is compared with the cursors. Each sequence is compared once, where it first occurs.
- Test: `test_deleted_sflow_capture_between_two_others_is_no_loss`, `test_records_that_a_deleted_capture_released_count_once` and the model test failed before.
- Cost: The unreleased sample cursor changed in place. Speed was not measured.
