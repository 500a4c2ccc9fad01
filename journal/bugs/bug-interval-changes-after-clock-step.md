# Evaluated intervals changed after a backward clock step

- **Found by** an independent tester (a model): `history/interval_changes_after_clock_step, J13`.
- **Symptom:** 3 of 6 evaluated steps changed, and the steps had 73,000 of 85,000 packets.
- **Cause:** the cutter followed its own clock back, and cut the same times again.
- **Fix:** the [cluster's clock](../cluster-clock.md) ignores one node. If most clocks step back by up to 10 minutes, intervals advance at half speed. The promise check of peaks and reports is strict again.
- **Test:** `test_backward_step_of_all_clocks_repeats_no_interval`, `test_one_wrong_clock_changes_no_time`, `ClockSamplesTest`.
- **Cost:** a new RPC method at feature version 5.
