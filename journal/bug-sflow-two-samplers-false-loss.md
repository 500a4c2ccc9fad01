# Two samplers of one data source stated a false loss

- Found by: an earlier run, as a known issue
- Symptom: Constant `drops` of 0 and 50 were a loss at every second sample.
- Cause: One counter per data source.
- Fix: `SflowDropCounters` keeps up to 8, and matches a sample by its sequence number and count.
- Test: `test_two_sflow_samplers_with_constant_drops_state_no_loss`, an expected failure before the fix.
- Cost: A sample does not name its sampler, so an increase at the first unexplained jump of a sequence [is stated late](bug-sflow-drops-at-sequence-jump.md), and samplers that share one sequence are not told apart. Speed was not measured.
