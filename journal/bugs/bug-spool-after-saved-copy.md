# A spool was delivered after its saved copy

- **Found by:** reading, and then reproduced.
- **Symptom:** A collector of `tcpdump | tee saved.pcap` crashed in an outage. After `collect saved.pcap`, the next run with the spool counted its frames twice. With the same `--spool-dir`, the copy counted once, but the crash was a false loss. A pipe that repeated a collected file during an outage also counted twice.
- **Cause:** Buffered frames were compared only with their own run's cursor.
- **Fix:** Before it sends buffered frames, a collector gets the feed's newest cursor with their capture's first timestamp. It deletes the spooled frames that the cursor covers, and refuses a pipe with the same first packet. The run marker names its capture, and a complete copy removes it.
- **Tests:** `test_saved_copy_of_a_crashed_pipe_with_a_spool_counts_once`, `test_pipe_of_collected_packets_is_refused_after_an_outage`.
- **Cost:** One call per buffered capture. A frame does not keep the order of its packets, so one in which the copy ends is an unknown loss.
- **A copy without new packets** and without the spool left no record, so the marker was a false loss. Its collector now reports the capture's end, and the leader keeps the last such capture in its stored session, at the cost of one etcd write and two optional fields. Test: `test_saved_copy_without_the_spool_directory_is_no_loss`.
- **`--follow` and a pipe** delivered the marker before they saw a copy. That has [its own fix](bug-piped-copy-with-spool-false-loss.md).
