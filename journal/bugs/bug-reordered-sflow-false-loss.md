# Steady reordering was stated as loss

- Found by: an independent tester (a model)
- Symptom: All 20,000 samples arrived, with `lost_packets` 150.
- Cause: One deadline closed all gaps, including new ones.
- Fix: [Each gap has its own age](bug-sample-gap-not-stated.md). The listener closes only those that were open when
  its wait began.
- Test: `SflowTest.SteadyReorderingIsNoLoss`, `SflowTest.OnlyGapsOfEarlierEpochsAreClosed`
- Cost: One sample is retained while a gap is open, to carry its loss.
