# An excerpt of a reordered flood counted twice

- Found by: an independent tester (a model). A regression of 137e3f6.
- Symptom: 540,000 of 300,000 packets after 12 excerpts of a flood of one link with the timestamps t+1, t+2, t.
- Cause: An excerpt of a burst must share all compared packets with the earlier file. The matching allows 1 microsecond,
  and was greedy in file order: t+1 took t, t+2 took t+1, and t had no match.
- Fix: The comparison counts the file's candidates, and matches them in timestamp order, where a greedy matching is
  maximum. That also covers a copy with rounded timestamps.
- Test: `test_excerpt_of_a_reordered_flood_is_refused`
- Cost: At most 3,072 counters during a comparison.
- Related: Of 300 random overlaps and copies, 71 counted twice. The [comparison with later captures](bug-filtered-copy-counts-twice.md) refuses the 7 sorted copies among them.
- Open: The others are overlaps and excerpts at the ends of reordered captures, and merged copies. Within the reorder margin, two interfaces with the same packets
  give the same files. A merged copy shares only a part of its packets, as the files of such interfaces do. No further fix was tried, because it would refuse rotated files.
  The expected failures are `test_overlap_within_reordered_timestamps_counts_once`, `test_merged_copy_of_a_capture_of_one_link_counts_once`,
  `test_sorted_copy_of_a_reordered_capture_counts_once` and `test_truncated_copy_of_a_flood_after_later_packets_counts_once`.
