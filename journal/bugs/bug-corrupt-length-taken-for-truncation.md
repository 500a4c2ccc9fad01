# A corrupt captured length was taken for an incomplete last record

- Found by an independent tester (a model).
- Symptom: One flipped bit dropped 5,900 of 6,000 packets with exit code 0.
- Cause: Impossible lengths were an error only together with a jump in time.
- Fix: An incomplete record is corrupt if its captured length exceeds its nonzero original length by over 1,024 bytes. A smaller excess, and a length that ends exactly at a later record, have [their own fix](bug-captured-length-covers-records.md).
- Test: `test_corrupt_captured_length_is_not_an_incomplete_last_record` in `tests/system/test_sample_rotations.py`, which fails without the fix.
- Cost: A writer that exceeds the original length by that much can be refused. The parser's fast path is unchanged. Speed was not measured.
