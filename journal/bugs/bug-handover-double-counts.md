# Handovers between collectors counted packets twice

- **Found by:** independent testers (models).
- **Symptom:** The packets of the difference between two paths' delays, or of the whole overlap, counted twice: after a late record in a followed file, with other interface names,
  when a follower took over again or replaced a pipe, after a stopped pipe with mostly IPv6 or of release 0.4.0, and on a path over 750 ms longer. The successor of a follower of 0.4.0 refused a whole file.
- **Cause:** Five separate tests for a second capture, each of which sent the packets unless it matched.
- **Fix:** `Handovers` replaces them; see [handover-rule.md](../handover-rule.md).
- **Test:** `HandoverPropertyTest`, `test_repeated_handover_packets.py`, and with `TRAFMAT_SLOW_TESTS=1` `test_successor_on_a_longer_path_adds_no_duplicate[interface-2]`.
- **Cost:** New optional fields of about 450 bytes in ledger entries. Any change of the observation point can hold its first packets for about 1 s.
- **Regressions:** A second tester found false discards of periodic traffic and after a named file of 0.4.0, and a repetition that one swapped pair hid. The design entry has their causes.
  With `--overlap skip`, the margin after the predecessor was omitted without a loss; it is now stated (`SkipPolicyStatesTheMarginOfAHandover`).
  Tests: `PeriodicPacketsAreNoRepetition`, `ClosedFileOfThePreviousReleaseIsNoFollower`, `SwappedPairHidesNoRepetitionOfRecurringHashes`.
