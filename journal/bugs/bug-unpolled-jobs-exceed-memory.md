# Results of unpolled jobs exceeded the memory limit

Found by an independent tester (a model).

- **Symptom.** About 70 finished jobs took a node of 192 MiB to 327 MiB.
- **Cause.** A job left the count of four when its evaluation ended, but its result waited for 15 s without a reservation.
- **Fix.** A job keeps its slot until the result is delivered or expires, and the result is charged to the budget.
- **Tests.** `test_finished_job_counts_until_it_is_polled`.
- **Cost.** Four unpolled results make a node refuse jobs with 429 for up to 15 s.
