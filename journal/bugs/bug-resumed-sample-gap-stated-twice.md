# A gap near the end of one run was stated again by the next

- Found by an independent tester (a model).
- Symptom: 990 of 1,000 samples had 20 lost.
- Cause: A new file did not pass the stated loss on to the file in which the gap closed.
- Fix: Every sample capture passes it on, up to `SampleHistory::compute_open_loss`.
- Test: `test_gap_is_stated_once_if_it_closes_two_files_later` in `tests/system/test_sample_rotations.py`, which fails without the fix.
- Cost: One copy of the decoder per file while a stated loss remains. Speed was not measured.
