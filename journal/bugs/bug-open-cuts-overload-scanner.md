# On-demand open cuts make the `scanner` benchmark miss its time limits

- **Found by** the measurement in [cost-of-fixes.md](../cost-of-fixes.md), in the fix of `open_prefix_behind_earlier_answer`.
- **Symptom:** invalid in three of three runs at 96 million packets/s, where 0.2.0 is valid. No answer was wrong.
- **Cause:** every disclosed tail moves the cut of `index=open`, which is then neither shared nor paced. Even a `not_sealed` refusal disclosed the tail.
- **Partial fix:** a refusal discloses nothing. One run each on another, faster 32-vCPU machine, where both met the time limits: 209 to 188 ns per packet, and an `open_merged` p99 of 669 to 429 ms.
- **Second fix:** `OpenCutBatcher` runs one evaluation per level at a time, and the queries that wait share the next. A waiting query starts no second evaluation of a cut beyond the frontier, and the sealed frontier's rounds omit the open cuts that disclosures keep overtaking. An uncached open query takes one more round trip, and can wait 1.2 s. Test: `QueryServiceTest.OpenQueriesThatWaitAtALevelShareTheNextEvaluation`.
  With it, `4d9349e` was valid in three of three runs, at 217 ns per packet (210 to 222) against 152 (146 to 186) for 0.2.0.
- **Still open:** on a slower host, `dd63e1c` was invalid in three of three runs, and 0.2.0 in one. No query was refused, but the p99 of `open_merged` was 1.0, 1.8 and 2.0 s.
- **Rejected without a run:** disclosing only the window's end moves the cut as often. Making `index=K` wait for the frontier would take over 1 s.
- **Test:** `QueryServiceTest.OpenPrefixIsNeverBehindAnEarlierAnswerOfAnyNode`; the open part is `test_benchmark_meets_its_time_limits[scanner]`.
- **Cost:** one more round trip for the first read of a window beyond the frontier.
