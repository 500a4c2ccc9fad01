# A sample capture that is replaced by a merged copy loses the added samples

- Found by an independent tester (a model).
- Symptom: 510 of 1,000 samples, with exit code 0.
- Cause: Since cea68fe, `skip_differently_decoded_file` trusts the path or inode. It stays, because without it a file whose predecessor was deleted does not resume, which is the more common use.
- Open. No fix was attempted, for lack of time.
- Test: `test_sample_capture_that_is_replaced_by_a_merged_copy_omits_no_sample` in `tests/known_issues`, which is expected to fail.
