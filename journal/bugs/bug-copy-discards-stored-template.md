# The copy of a pipe makes the feed discard a stored template

- **Found by** an independent tester (a model).
- **Symptom:** two pipes began during an outage, and only the first one's copy had the template of a new domain. After the second one's copy, later files did not use that template: 110 of 170 samples, and 61 unknown losses. It is a regression from the [fix for refused copies](bug-copy_refused_with_one_spool.md).
- **Cause, from reading the code:** the state from before the pipe applies to the whole copy. Its cursor then has the domain's sequence end but no state, and `SampleResumer` returns that empty state instead of an older cursor's.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_file_after_the_copy_of_a_pipe_uses_the_stored_template`.
