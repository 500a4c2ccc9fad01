# A gap between the sample captures of two commands was not stated

- Found by: an earlier run, as a known issue
- Symptom: 10 missing samples, and no loss.
- Cause: Only the process had the sequence numbers.
- Fix: The cursor stores where up to 64 sequences end, and the next capture compares its first numbers.
- Test: `test_sample_gap_between_two_commands_is_a_loss`, an expected failure before the fix.
- Cost: 8 bytes per sequence. A gap of only further exporters, or of data sources that do not recur, is not seen; nor is an increase of `drops` between commands. Samples that a socket delivered in between look missing. Speed was not measured.
