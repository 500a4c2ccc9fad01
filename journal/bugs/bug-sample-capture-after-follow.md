# Two wrong losses after a restart of `--follow` on sample captures

- Found by: a variant of `test_counts_and_losses_match_the_model` with `--follow`
- Symptom: A gap of 2 samples at 1:1000 was 2,000 `lost_packets` if the only new capture had no samples. A pause after a collected and deleted capture was an unknown loss, although the sequence numbers continued.
- Cause: An input without samples had no rate, so its loss was at rate 1. Deleted files were inferred from timestamps alone.
- Fix: Such an input has the feed's rate. The timestamps decide only if no exporter continues its sequence.
- Test: `test_gap_that_a_capture_without_samples_closes_is_in_samples` and `test_pause_after_a_deleted_capture_is_no_loss_if_the_sequence_continues` failed before.
- Cost: None is known.
