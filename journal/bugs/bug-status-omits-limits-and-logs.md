# The status overstated the fault tolerance, and omitted three logs

Found by an independent tester (a model).

- **Symptom.** Zones of 5, 1 and 1 nodes were said to survive any two nodes. `trafmat status` never named the publisher's problem, or lost ranges.
- **Cause.** The tolerance ignored that a write quorum needs two failure domains. The tables had no section for those logs.
- **Fix.** The tolerance is below the number of nodes outside each failure domain. A table lists every log with a problem or unreadable data.
- **Test.** `FaultToleranceTest.NodesOutsideTheLargestZoneLimitTheTolerance`, `test_log_that_waits_for_no_disk_accepts_its_loss_only_on_request`.
- **Cost.** None.
