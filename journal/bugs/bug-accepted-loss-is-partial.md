# An accepted loss was accepted only in part

Found by an independent tester (a model).

- **Symptom.** Three reports: lost parts of a log that had survived, and a lost closed segment, kept the cluster degraded and got 500; drill-downs, heat maps and exports of an accepted loss got 500.
- **Cause.** Only a takeover that truncated accepted a loss, and only that of parts. Only summaries compared their cut with `lost_ranges`.
- **Fix.** A forced takeover also lets the leader mark the closed segments that no audited copy completes; they join `lost_ranges`. For a log that is not blocked, `recover --force-takeover` writes a request into the head, which a leader with unreadable data polls and answers with a takeover; the command withdraws it after 5 s, so that it accepts no later loss. Every cut that is read is compared with `lost_ranges`. The status warns of logs with unreadable data, and names them.
- **Test.** `tests/system/recovery/test_accepted_losses.py`.
- **Cost.** Two fields in etcd, from feature version 5. One more call to the feeds' leaders per drill-down, heat map, export and job. The command takes 5 s longer for a log without a loss.
