# A ring that reused a collected file during a restart gave a false loss

- **Found by** an independent tester (a model).
- **Symptom:** A follower of `tcpdump -C -W` restarted during an outage. The feed got all 7,500 packets, and one unknown loss.
- **Cause:** the follower opened the oldest file and waited for its session. The ring rewrote that file, and the failed read was stated without checking the earlier run's listing.
- **Fix:** a rewritten file that was not the newest is handled like one that is rewritten before its turn.
- **Test:** `test_ring_file_that_is_reused_during_a_restart_is_a_loss_only_with_new_packets`.
- **Cost:** one more session for such a file, which has two entries in the summary's `inputs`.
