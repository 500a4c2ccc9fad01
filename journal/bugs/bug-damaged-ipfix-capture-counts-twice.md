# Held IPFIX records counted twice after a damaged capture

- Found by an independent tester (a model).
- Symptom: `--follow` counted 1,250 of 1,000 records if the file with the first rate ended in zeros.
- Cause: After a read error, the next file began with the state before the damaged file, which still held records that the damaged file had released.
- Fix: `SampleHistory::abort_capture` records the state at the error. The next file resets only the sequence numbers.
- Test: `test_held_records_count_once_after_a_damaged_capture` in `tests/system/test_sample_rotations.py`, which fails without the fix.
- Cost: None known. Speed was not measured.
