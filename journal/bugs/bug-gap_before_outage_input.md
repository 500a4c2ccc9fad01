# A gap before a pipe or socket that ended during an outage was never stated

- **Found by:** an independent tester (a model).
- **Symptom:** 10 sFlow samples were missing before a pipe or socket that began during an outage and got EOF or SIGTERM in it. The collector sent its samples when the node returned, and exited with 0. The feed stated no loss. For sockets, this was a regression of c773a70.
- **Cause:** `InputCollector` compared sequence numbers with the feed's only after a read, and no read follows the end of the input. `GroupQueue` compares only the runs that it recovers from a spool.
- **Fix:** if sequences are unmeasured at the end of the input, the collector flushes its frames, compares the sequences, and sends a gap as one unknown loss. A frame after the reported end of a capture does not mark it as running again.
- **Test:** `test_collector_that_outlasts_the_outage_states_a_gap_before_its_input` in `tests/system/test_samples_during_outages.py`.
- **Cost:** one lookup before such a collector exits. No format changes.
- **Follow-up:** a second fault could still hide the gap; see [bug-second-fault-hides-gap.md](bug-second-fault-hides-gap.md).
