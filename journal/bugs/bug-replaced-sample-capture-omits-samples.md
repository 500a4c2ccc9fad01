# A sample capture that is replaced by a merged copy loses the added samples

- Found by an independent tester (a model).
- Symptom: 510 of 1,000 samples, with exit code 0.
- Cause: Since cea68fe, `skip_differently_decoded_file` trusts the path or inode.
- Fix: The cursor has the count and a keyed digest of the capture's records, and the decoder's backlog (`SampleResumer`). A file with those records resumes after them, and discards its own losses and held samples up to there. One with the same first record whose records and headers differ is refused.
- Test: `test_sample_capture_that_is_replaced_by_a_merged_copy_omits_no_sample` in `tests/system/test_sample_resumption.py`, an expected failure before the fix.
- Cost: A cursor of samples grows by up to 1,114 bytes. One hash per record and one lookup per sample; speed was not measured.
