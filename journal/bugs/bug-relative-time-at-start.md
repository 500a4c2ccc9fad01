# A starting node resolved relative times with its own wrong clock

- **Found by** an independent tester (a model).
- **Symptom.** After an outage, the one node whose clock was 2 hours ahead started first. `from=-1h` had 0 of 200,000 packets, in 65 of 87 restarts. The answer stated its wrong `from`.
- **Cause.** A request read the time, and only then waited for the other nodes.
- **Fix.** While a node has seen no majority of clocks, a request with a time first waits for the publisher, and then up to 0.5 s for that majority.
  The frames' own test, `is_confirmed`, would not do: it gives up 3 s after its first call, which an early query would use up for the frames too.
- **Test.** `test_first_node_after_an_outage_resolves_no_time_with_its_wrong_clock`.
- **Cost.** Where no majority ever agrees, as with two nodes whose clocks differ, each request with a time takes 0.5 s longer, and needs the publisher.
