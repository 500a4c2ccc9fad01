# Short commands omitted a device's own packets without a loss

- **Found by:** an independent reviewer of the [undecidable cases](../undecidability-review.md) (a model).
- **Symptom:** 900 omitted egress samples were a loss in one command, and none in ten commands of 90.
- **Cause:** The counts of samples whose source no ingress sample has had begin at 0 in each command.
- **Fix:** A command that has stated no doubt ends with an unknown loss if a device has had 4 or more such samples, and no matching one. Storing the counts instead would need the recent sources in the snapshot too.
- **Test:** `test_own_packets_of_a_device_are_stated_in_each_short_command`.
- **Limits:** A short command in which other egress samples do match states nothing, and neither does one that crashes.
- **Cost:** A false loss for a short command in which the two samplers draw no common source. A tester had it in 16 of 20 commands with 5 egress samples, and in 1 of 20 with 20.
