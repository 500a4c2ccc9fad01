# `analyze --export` hid sampling and loss

- Found by: an independent tester (a model)
- Symptom: The description had neither, and thinning gave no warning.
- Cause: The export ignored the resampler's statistics.
- Fix: It has the same fields and warning as the report.
- Test: `test_analyze_states_the_sampling_of_a_selection_and_an_export`
- Cost: None known.
