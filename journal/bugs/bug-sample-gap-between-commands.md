# A gap between the sample captures of two commands was not stated

- Found by: an earlier run, as a known issue
- Symptom: 10 missing samples, and no loss.
- Cause: Only the process had the sequence numbers.
- Fix: The cursor stores where up to 64 sequences end, and the next capture compares its first numbers.
- Test: `test_sample_gap_between_two_commands_is_a_loss`, an expected failure before the fix.
- Second fix: Each sequence also has its `drops` and its sub-agent. Missing datagrams are an unknown loss if no data source shows a gap and one does not recur, as within one command. `test_increase_of_drops_between_commands_is_a_loss` and `test_gap_between_commands_is_a_loss_if_its_source_does_not_recur` failed before it.
- Third fix: An independent tester (a model) found that an increase of `drops` was not stated if the sample's sequence also skipped. A data source now stores the number of its samplers and the sum of their `drops`, which the next capture compares unless the agent has restarted. Up to 256 exporters are stored. `test_increase_of_drops_at_a_sequence_skip_is_stated_in_full`, `test_increase_of_drops_between_commands_is_a_loss_with_two_samplers` and `test_gap_between_commands_is_a_loss_beyond_64_sequences` failed before it.
- Fourth fix: Beyond 256 exporters, a cursor stores 12 bytes for each, so 512 fit. At that limit, an exporter that the cursor lacks is one unknown loss, whether or not samples are missing. A cursor that omitted only data sources also hid the exporters of all older cursors; it no longer does. `test_gap_between_commands_is_a_loss_beyond_256_exporters` and `test_gap_across_a_capture_of_many_other_data_sources_is_a_loss` failed before it.
- Open: Each log record repeats up to 16 cursors, so a cursor cannot hold the `drops` of all data sources. Sums of `drops` over different numbers of samplers cannot be compared.
- Cost: 24 bytes per sequence. Speed was not measured.
