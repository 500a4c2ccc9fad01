# A gap between the sample captures of two commands was not stated

- Found by: an earlier run, as a known issue
- Symptom: 10 missing samples, and no loss.
- Cause: Only the process had the sequence numbers.
- Fix: The cursor stores where up to 64 sequences end, and the next capture compares its first numbers.
- Test: `test_sample_gap_between_two_commands_is_a_loss`, an expected failure before the fix.
- Second fix: Each sequence also has its `drops` and its sub-agent. Missing datagrams are an unknown loss if no data source shows a gap and one does not recur, as within one command. `test_increase_of_drops_between_commands_is_a_loss` and `test_gap_between_commands_is_a_loss_if_its_source_does_not_recur` failed before it.
- Cost: 16 bytes per sequence. A gap of only further exporters is not seen; nor is an increase of `drops` in an irregular sequence, which may be a second sampler's. Samples that a socket delivered in between look missing. Speed was not measured.
