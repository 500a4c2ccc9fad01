# A loss before the first sample was stated in wire packets

- Found by: an independent tester (a model)
- Symptom: 5 headerless samples at 1:1000 were 5,000 lost.
- Cause: Only a header chose the rate.
- Fix: A loss at the end of an input chooses it too, from the input's lowest rate. A batch without a chosen rate
  keeps the feed's.
- Test: `test_loss_before_the_first_sample_is_in_samples`
- Cost: None known.
