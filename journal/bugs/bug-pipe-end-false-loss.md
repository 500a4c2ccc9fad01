# A pipe that lost nothing was stated as a loss

- **Found by:** an earlier run (the outage) and an independent tester, a model (the saved copy).
- **Symptom:** One unknown loss, if a fully acknowledged pipe ended during an outage, or if the saved copy of a killed collector's pipe had no further packet.
- **Cause:** The end was reported for only 4 s. A copy ended the running capture only by a record, which needs a packet.
- **Fix:** The end is retried like a frame, up to `--timeout`. A session returns the running capture, and a collector that reads a copy of it to the end without a new packet reports that end.
- **Tests:** `test_acknowledged_pipe_is_a_loss_only_if_its_end_is_unknown`, `test_timeout_ends_the_report_of_the_end_of_a_pipe`.
- **Cost:** A collector without a spool waits for the cluster at the end of a running capture. One more optional field in `OpenSessionResponse`.
