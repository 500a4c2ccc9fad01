# A retirement stored no summary of the new cut

- **Found by** an independent tester (a model).
- **Symptom:** `at=TIME` after a retirement got 410 once the packets had expired.
- **Cause:** Only a lagging sealed end started a round.
- **Fix:** A record with a retirement or a rollback starts one too, also if it is the previous publisher's last.
- **Test:** `PublisherStateTest.RetirementStoresTheNewCutsWhileAllFeedsAreIdle`, `PublisherTakeoverTest.SuccessorEvaluatesTheCutOfARetirementInTheLastRecord`.
- **Cost:** One round and one record per retirement. The retirement does not wait for the round, so the times during it have no summary.
