# A forgotten IPFIX message could count again without a loss

- **Found by:** an independent reviewer of the [undecidable cases](../undecidability-review.md) (a model).
- **Symptom:** 10,001 packets for 10,000, if the copy had the newest export time, or one that was over an hour old.
- **Cause:** Only a plausible earlier export time marked a message as old.
- **Fix:** So does a step back of over 512 records that fills no gap and is no restart, unless its export time is new. The message still counts.
- **Regression:** Messages of over 512 records that are numbered one by one passed as old. The number must also precede the last message's.
- **Test:** `test_ipfix_message_that_a_later_command_repeats_is_stated`.
- **Limits:** A copy that looks like a restart is not stated by this rule, nor is the first datagram of an sFlow agent with a low uptime.
- **Cost:** None.
- **A further tester** found that the repair for large messages compared sequence numbers without their wrap (`test_message_that_repeats_after_the_sequence_wraps_counts_once_or_is_stated`).
