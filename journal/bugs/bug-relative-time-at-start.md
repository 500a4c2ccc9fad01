# A starting node resolved relative times with its own wrong clock

- **Found by** an independent tester (a model).
- **Symptom.** After an outage, the one node whose clock was 2 hours ahead started first. `from=-1h` had 0 of 200,000 packets, in 65 of 87 restarts. The answer stated its wrong `from`.
- **Cause.** A request read the time, and only then waited for the other nodes.
- **Fix.** While a node has seen no majority of clocks, a request with a time first waits for the publisher, and then up to 0.5 s for that majority.
  The frames' own test, `is_confirmed`, would not do: it gives up 3 s after its first call, which an early query would use up for the frames too.
- **Test.** `test_first_node_after_an_outage_resolves_no_time_with_its_wrong_clock`.
- **Regression.** A second tester found that two nodes whose clocks differ never agree, so every such request took 0.5 s. The deadline is now one per process (`test_two_different_clocks_delay_only_the_first_request`, outside CI).
- **Cost.** A node's first requests with a time can take 0.5 s longer, and need the publisher.
