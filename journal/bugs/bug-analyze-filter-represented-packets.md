# `represented_packets` ignored the filter of `analyze`

- Found by: an independent tester (a model)
- Symptom: 100,000 for one selected sample at 1:1000.
- Cause: It was the sum over all input.
- Fix: With a filter, it is `valid_packets` times the rate.
- Test: `test_analyze_states_the_sampling_of_a_selection_and_an_export`
- Cost: None known.
