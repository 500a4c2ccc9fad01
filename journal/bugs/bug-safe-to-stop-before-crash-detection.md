# `safe_to_stop` was true just after another replica had stopped

- **Found by** CI.
- **Symptom:** in 5 of 20 rolling restarts of six nodes, a node was called safe while a second member of the publisher's segment was dead
  but not yet marked down. Stopping it ended `index=open` until it returned.
- **Cause:** a log's critical nodes come from its leader's placement, which learns of a crash or restart some time later.
- **Fix:** each leader reports a checksum of the processes that it assumes to run. A node that stores a log is safe only if that equals
  the checksum of the processes that answered the same status request.
- **Test:** `ClusterStatusTest.StopIsUnsafeUntilTheLeaderKnowsOfACrashOrRestart`. The unchanged `test_full_disks_allow_a_rolling_restart[6]` then passed 32 of 32 runs.
- **Cost:** no storing node is `safe_to_stop` while a node that is listed as up does not answer. One more field in RPC protocol 2.
