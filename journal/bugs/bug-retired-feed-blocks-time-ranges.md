# An unreachable retired feed blocked every time range

- **Found by** an independent tester (a model).
- **Symptom:** 503 for a range that began after the retirement.
- **Cause:** every feed that ever existed was a candidate.
- **Fix:** the frontier has the time of a closed log's last frame, and later ranges do not ask that feed. See [the mechanism](bug-sealed-range-changes-after-retirement.md).
- **Test:** `QueryServiceTest.UnreachableRetiredFeedBlocksOnlyTheRangesOfItsFrames`, and the script. The publisher simulation checks the bound.
- **Cost:** a feed that is retired while it is unreachable still blocks ranges of `all`, because it may have acknowledged frames in them.
