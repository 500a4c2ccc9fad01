# IPFIX records count twice after the file with their rate is deleted

- Found by an independent tester (a model).
- Symptom: 1,100 of 1,000 records, or a refusal.
- Cause: Held records get the timestamp of the options datagram, so the file no longer matches its cursor.
- Open. No fix was attempted, for lack of time.
- Test: `test_ipfix_counts_once_after_the_file_with_its_rate_is_deleted` in `tests/known_issues`, which is expected to fail.
