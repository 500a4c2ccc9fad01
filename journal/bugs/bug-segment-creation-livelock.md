# With many feeds on slow disks, a restart started a livelock of segment creations

- **Found by** an independent tester (a model).
- **Symptom:** the cluster never became healthy, and the number of segment files kept growing.
- **Cause:** every log created, abandoned and removed copies independently, so the disks' queues stayed longer than the timeouts.
- **Fix:** a process runs a bounded number of creations and repair transfers. A roll that only adds a member waits for its disk instead of abandoning the copy after 1 s.
- **Failed attempts:** a limit on optional rolls alone passed the script, but 256 feeds at 100 ms per sync stayed degraded in 5 of 6 runs. Abandoned copies
  gave the slowest disk as much work as the others, so its backlog never shrank. With the wait added, takeovers that timed out still failed 1 of 2 runs.
- **Tests:** `SegmentWriterTest.FewLogsOfAProcessImproveTheirGroupsAtATime`, `TakeoversQueueFewCreationsAndAllFinish` and `RollThatAddsAMemberWaitsForItsBusyDisk`.
- **Cost:** a node that takes over more than 12 logs at once creates their segments in turns.

| Feeds | Sync time | Healthy after, with five clusters on four cores |
|---|---|---|
| 64 | 400 ms | 60 s |
| 256 | 50 ms | 30 s |
| 256 | 100 ms | 60 s and 70 s |
| 512 | 50 ms | 60 s |
