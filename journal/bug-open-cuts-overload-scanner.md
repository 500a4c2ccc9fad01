# On-demand open cuts make the `scanner` benchmark miss its time limits

- **Found by** the measurement in [cost-of-fixes.md](cost-of-fixes.md), in the fix of `open_prefix_behind_earlier_answer`.
- **Symptom:** invalid in three of three runs at 96 million packets/s, where 0.2.0 is valid. No answer was wrong.
- **Cause:** every disclosed tail moves the cut of `index=open`, which is then neither shared nor paced. Even a `not_sealed` refusal disclosed the tail.
- **Partial fix:** a refusal discloses nothing. One run each on another, faster 32-vCPU machine, where both met the time limits: 209 to 188 ns per packet, and an `open_merged` p99 of 669 to 429 ms. The slower machine was not measured again, so the bug stays open.
- **Still to try:** disclose only the window's end for a sealed answer, and share one evaluation among the open queries that wait at a level.
- **Test:** `QueryServiceTest.OpenPrefixIsNeverBehindAnEarlierAnswerOfAnyNode`; the open part is `test_benchmark_meets_its_time_limits[scanner]`.
- **Cost:** one more round trip for the first read of a window beyond the frontier.
