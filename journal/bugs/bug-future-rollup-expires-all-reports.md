# An expired rollup with a future time emptied every report

- **Found by** an independent tester (a model): `answers/clock_step_expires_all_reports, history/reports_empty_after_future_rollup_expires`.
- **Symptom:** reports had 0 packets and a `from` 30 days ahead.
- **Cause:** the recorded period began at the latest end of any expired rollup, but rollups expire in log order. `peaks_from` had the same mistake.
- **Fix:** an expired rollup after the recorder's position is a lost period. A stored end that is ahead, also one of 0.4.0, is moved back. One wrong clock no longer causes such a rollup.
- **Test:** `RollupSimulationTest.ExpiredRollupsOfAClockThatWasAheadHideNoLaterOnes`.
- **Cost:** a cluster that 0.4.0 left in this state has a lost period up to the wrong time.
