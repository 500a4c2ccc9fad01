# With relays, a cut with 2^32 packets on one owner was never answered

Found by an independent tester (a model). On 49 nodes, 33 feeds with 2^27 packets of one link got 500 or 400 on every retry.

- **Cause.** A relay's member with few links returned their sum as one layer, whose counts have 32 bits.
- **Fix.** `encode_sum` returns the terms separately if they have 2^32 packets or more. The relay adds them with 64 bits.
- **Elsewhere.** The other callers of `sum_layers` add at most 2^31 packets (a relay's tails), one feed's window, or
  check the count (`consolidate_layers`).
- **Test.** `RelayedEvaluatorTest.MembersReturnLinksWithMoreThan32BitsOfPackets`, also with the smallest and largest key.
- **Cost.** One more pass over fewer than 2^15 links per member.
