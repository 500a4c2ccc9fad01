# The copy of a pipe is refused if it has no template

- **Found by** an independent tester (a model).
- **Symptom:** with one spool and no crash, the copy of a pipe that began during an outage had no template, and its first datagram was of a new domain. It was refused ("where they end cannot be determined"), which left 94 of 170 samples. Another sequence, with two outages, is refused with "continues differently". 2 of 200 random feeds had a refusal, and none a duplicate or an unstated loss. Both refusals are regressions within the development of 0.3.0. A third sequence has all 146 samples and `lost_packets=1`.
- **Cause, from reading the code:** the copy's first read has no samples, so `InputResumer` takes its first record's time as its first timestamp. The pipe's first sample is later, so the pipe is not matched. The causes of the other two sequences were not determined.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_copy_of_a_pipe_without_a_template_is_accepted`, `test_copies_of_pipes_are_accepted_after_two_new_exporters` and `test_complete_copies_of_pipes_leave_no_loss`.
