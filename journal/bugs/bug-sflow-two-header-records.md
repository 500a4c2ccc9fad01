# An sFlow sample with two raw headers counted twice

- Found by: an earlier run, as a known issue
- Symptom: 2 packets for 1 sample.
- Cause: Each record appended a header.
- Fix: Only the first one counts.
- Test: `test_sflow_sample_with_two_header_records_counts_once`, an expected failure before the fix.
- Cost: Such a capture decodes differently than in 0.2.0, so its cursor of that release does not match. Speed was not measured.
