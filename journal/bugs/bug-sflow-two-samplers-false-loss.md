# Two samplers of one data source stated a false loss

- Found by: an earlier run, as a known issue
- Symptom: Constant `drops` of 0 and 50 were a loss at every second sample.
- Cause: One counter per data source.
- Fix: `SflowDropCounters` keeps up to 8, and matches a sample by its sequence number and count.
- Test: `test_two_sflow_samplers_with_constant_drops_state_no_loss`, an expected failure before the fix.
- Cost: A sample does not name its sampler, so an increase at the first unexplained jump of a sequence [is stated late](bug-sflow-drops-at-sequence-jump.md), and samplers that share one sequence are not told apart. Speed was not measured.
- Open: If the first sampler does not recur, the input does not determine the loss. The sequence numbers and `drops` (1, 0), (100, 50), (101, 50) are those of two samplers without a loss, and also of one that dropped 50 samples, which `test_drops_at_an_unexplained_sequence_jump_are_lost` requires to be stated. The loss is stated, so that none is hidden. `test_sflow_sampler_that_does_not_recur_states_no_loss` is an expected failure.
