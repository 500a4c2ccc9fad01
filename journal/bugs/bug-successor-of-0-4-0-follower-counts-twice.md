# The successor of a follower of 0.4.0 counted the difference of their delays twice without a loss

- **Found by:** an independent tester (a model).
- **Symptom:** 26,900 packets for 21,000, after a change to another directory on a path that was 600 ms longer.
- **Cause:** 0.4.0 stored no last keys of an unclosed file, and no mark that a closed one was followed. `Handovers` took both for continuations.
- **Fix:** `Handovers::detect_repetition()` looks at the records that are sent. It states one unknown loss if a `TailSearch` finds a closed file's last packets within 750 ms (5 s after an overlap; without that condition, traffic that recurred every 3 s was a false loss), or, without keys on either side, if a record lies within 750 ms of that file's end. It changes no decision.
- **Rejected:** Discarding those records. For closed files that [discarded another interface's capture](../handover-rule.md), and an unclosed one gives no evidence against a continuation.
- **Test:** `HandoverPropertyTest.RepetitionAfterAFollowerOfRelease040IsStated`, and with that release's program `test_repeated_packets_after_a_follower_of_release_0_4_0_are_stated`.
- **Cost:** One false loss if another directory continues an unclosed file of 0.4.0 within 750 ms. While the ledger has such files, a successor takes the least and greatest time of its keys.
