# A window with undercounted merged packets stated no loss

- **Found by:** an independent tester (a model).
- **Symptom:** With `--mtu` and a handshake that an earlier command had read, a window had 800 packets for 2,000, and no loss. Time ranges could lack one for a minute.
- **Cause:** The [limit of one loss per 1,024 packets or minute](bug-mtu-loss-for-each-packet.md) ignored the ends of windows and time ranges, which a collector does not know.
- **Fix:** Such packets form runs. A run has about 1,024 headers, lies in one batch, and has a loss before its first packet and another before the next such packet, at which it ends. A time range has whole batches. A window is longer than a run, so it has one of the two losses.
- **Rejected:** A loss for each packet took 2.5 s for 200,000. A loss after each batch needs no search, but can fall into a later window, and a crash can lose it.
- **Test:** `test_only_windows_with_undercounted_packets_state_a_loss`, `test_time_range_with_undercounted_packets_states_a_loss`.
- **Cost:** Up to two losses for each read of the input, besides one per 1,024 headers. 200,000 such packets gave 1,624 losses in 0.13 to 0.16 s of CPU time, against 1,563 in 0.11 to 0.12 s (three alternating runs each). With whole packets, a tester's 2,999 writes of 20 kB gave 462 losses instead of 41.
- **Limits:** The last such packet's own segments can extend into a window without a loss.
