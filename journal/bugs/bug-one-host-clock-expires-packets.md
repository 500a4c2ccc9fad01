# The wrong clock of one host made retention delete new packets

- **Found by** an independent tester (a model).
- **Symptom:** three of nine nodes, with adjacent ids, restarted with a clock that was 8 days ahead. With `retention_age=7d`, 6 of 18 feeds lost all packets.
- **Cause:** a node read the clocks of the next four ids, so three adjacent nodes were a majority in a cluster of any size.
- **Fix:** it reads up to eight, evenly spaced in the order of zones, hosts and ids, and so all of up to nine nodes. A host or zone with at most 4/9 of the nodes supplies at most four of nine clocks. A node that is down is replaced by the next one of its section, so a failure changes few connections.
- **Test:** `test_wrong_clocks_of_adjacent_nodes_change_no_time`, `ClockPeersTest.OneOfThreeHostsSuppliesAMinorityOfTheClocks`.
- **Cost:** up to eight small calls per node and second instead of four, and their connections.
- **Not covered:** while other nodes are down, the wrong clocks can be most of those that run.
- **A second tester** lost packets at a cold start: the wrong host's three nodes started first and agreed, and the next three inherited that time in the tie. A first majority must now be one of all nodes that are not drained
  (`ClockSamplesTest.HostThatStartsFirstIsNoMajority`; the tester's script passes). Until then a tie takes the earlier clock. That costs a node 3 s before its first frame if it starts while half of the nodes are down.
- **A third tester** found the price of that tie: if a correct host and one that is behind start first, the early clock stamps the frames. I kept the fix, because a clock that is ahead deletes every feed's packets, and this one only those of the tie. It is a known issue.
