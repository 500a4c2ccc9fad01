# A starved node kept its roles for 43 s or more

- **Found by** an independent tester (a model).
- **Symptom:** With a node that ran for 10 ms of every 260 ms, queries took 1.1 to 3.9 s.
- **Cause:** No delay measured the stalls themselves. Also, an overload whose placement was not committed marked the node's feeds
  as suspected, which exempted that same node for 40 s.
- **Fix:** Each node reports as a delay for how long every timer of 100 ms has taken over 200 ms. A suspected feed exempts only
  another leader, and an uncommitted overload does not double the hold time. The tester's node lost its tiles after 1.9 s (one run).
- **Test:** `test_starved_publisher_loses_its_role`, `OverloadDetectorTest.OverloadThatWasNotCommittedIsRepeatedWithTheSameHoldTime`.
- **Cost:** Ten timers per second and node. Stalls of under 200 ms may go unnoticed.
