# A lowered `retention_size` expired a whole segment that exceeded it

Found by an independent tester (a model), by reading.

- **Symptom.** A feed could keep far less than the new limit.
- **Cause.** The floor moved to the end of the last segment that had to shrink.
- **Fix.** If that segment alone exceeds the limit, the floor moves only as far as its parts require, assuming that they are spread evenly. A first version did that whenever under half of the limit would remain, which also changed ordinary retention (`RetentionCountsPartsAndRecoveryKeepsItsFloor`).
- **Second fix.** A segment without parts is one file, and was still deleted whole. The floor now moves by the segment's share above the limit, whatever its parts. The file stays until later segments have displaced the rest, which is within the documented excess of two segments.
- **Test.** `RetentionTest.LoweredSizeLimitKeepsTheLastPacketsOfALargerSegment`.
- **Cost.** `stored_bytes` counts that whole segment until it is deleted.
