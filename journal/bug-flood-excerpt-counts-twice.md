# An excerpt of a reordered flood counted twice

- Found by: an independent tester (a model). A regression of 137e3f6.
- Symptom: 540,000 of 300,000 packets after 12 excerpts of a flood of one link with the timestamps t+1, t+2, t.
- Cause: An excerpt of a burst must share all compared packets with the earlier file. The matching allows 1 microsecond,
  and was greedy in file order: t+1 took t, t+2 took t+1, and t had no match.
- Fix: The comparison counts the file's candidates, and matches them in timestamp order, where a greedy matching is
  maximum. That also covers a copy with rounded timestamps.
- Test: `test_excerpt_of_a_reordered_flood_is_refused`
- Cost: At most 3,072 counters during a comparison.
