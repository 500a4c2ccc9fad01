# A small node lost its roles although its weight matched its size

Found by an independent tester (a model), in unreleased code.

- **Symptom.** With one node of 1 core and one of 4, and the weights that `init` writes, the small node was overloaded within 15 s at 30% utilization.
- **Cause.** Weights were capped at their lower median, but speeds were compared with their upper median.
- **Fix.** Both use the upper median.
- **Test.** `NodeSpeedTest.SmallNodesWithMatchingWeightsAreNotSlowIfHalfOfTheNodesAreLarge`.
- **What remains,** by reading: on equal hardware, if exactly half of the nodes have over three times the weight of the others, those are taken for slow.
- **Cost.** None: the same comparison with another median.
