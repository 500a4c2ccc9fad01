# The rollback count was only in memory

Found by an independent tester (a model), by reading.

- **Symptom.** Not reproduced. A node that was cut off with the count N would keep its caches if the others restarted and a forced takeover raised theirs to N again.
- **Cause.** Each process began at 0.
- **Fix.** The membership file has the count, within a second of a change, and a process begins with it.
- **Test.** `test_nodes_that_keep_running_drop_the_discarded_windows` checks the files after a restart.
- **Cost.** After a rollback, a restarted node also asks each feed's leader once before it uses a stored summary.
