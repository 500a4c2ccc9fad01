# A corrupt captured length hid later records

- Found by: an earlier run, as a known issue
- Symptom: 190 of 200 packets, with exit code 0.
- Cause: Some writers exceed the original length, so that alone was no error.
- Fix: A record is corrupt if it covers a plausible record header at its original length or the snapshot length, also if it is incomplete.
- Test: `test_captured_length_that_covers_later_records_is_an_error`, an expected failure before the fix.
- Cost: One comparison per record. Speed was not measured.
