# Skipped samples were added to packets

Found by an independent tester (a model).

- **Symptom.** 500 samples of 1:1000 and 10 packets gave `{"ipv6": 510}`, and a feed of only skipped samples stated the rate 1.
- **Cause.** The common rate ignored windows without a valid packet, and a feed took a rate only from a frame with one.
- **Fix.** `has_common_loss_unit` covers every window with a skipped or lost packet. A feed without valid packets takes the rate of any frame.
- **Tests.** `CutQualityTest.SkippedAndLostSamplesAreNotAddedToPackets`, `test_feed_of_only_skipped_samples_has_their_rate`.
- **Cost.** None. After a change of rate, the skipped samples before the first valid one are still stated at the former rate.
