# A collector that could not reach its feed's leader stalled

- **Found by** an earlier run.
- **Symptom:** `collect` timed out while the cluster was healthy.
- **Cause:** no node forwarded sessions or frames.
- **Fix:** while calls are late, the collector probes the leader. If that fails for 3 s while another node answers, that node forwards the calls until a probe succeeds.
- **Test:** `CollectorChannelTest.AnotherNodeForwardsCallsToAnUnreachableLeader`.
- **Cost:** two new RPC methods, and up to two probes per second while calls are late or forwarded.
