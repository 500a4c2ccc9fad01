# A stated gap cancelled a later one

- Found by an independent tester (a model).
- Symptom: After the file with the first gap was deleted, 10 of 20 missing samples were stated.
- Cause: The stated loss was subtracted from the next one, although the decoder no longer had the first gap.
- Fix: At the end of a file, the stated loss is limited to the decoder's open loss. A new gap within the resumed file itself is still cancelled, which is a known issue.
- Test: `test_stated_gap_of_a_deleted_file_does_not_cancel_a_later_gap` in `tests/system/test_sample_rotations.py`, which fails without the fix.
- Cost: See [the repeated gap](bug-resumed-sample-gap-stated-twice.md). Speed was not measured.
