# A history had a step with `from` equal to `to`

- **Found by** an independent tester (a model).
- **Symptom:** The first point after an expired one had an empty step.
- **Cause:** The expired point took the whole step that began at an expired frontier, but the sample at its end was kept.
- **Fix:** The step is split at the time of the sample's frontier.
- **Test:** `QueryServiceTest.FeedsThatAreAddedLaterNeitherJoinNorExpireASealedRange`.
- **Cost:** That boundary is not a multiple of `step`.
