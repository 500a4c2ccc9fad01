# A node with a slow or lossy link kept its roles, and healthy nodes were blamed

- **Found by** an independent tester (a model).
- **Symptom:** With a link of 10 to 15 Mbit/s, queries and the node's feed succeeded a third as often, for as long as the fault
  lasted. With 10% packet loss on the publisher's link, a healthy node was marked overloaded.
- **Cause:** Only part writes and tile deliveries were timed, and a log of the samples showed a delivery every few seconds at most.
  Heartbeats took about 80 ms instead of under 1 ms, but nothing used that. A delivery or poll that waited for a retransmission
  counted for the node at its other end. A healthy node also marked itself down when its connection to the lossy one stalled for 4 s.
- **Fix:** A node's link delay is the lower median, over the four heartbeat paths that it is part of, of the mean round-trip time
  above the lowest. A node whose link alone is congested for 5 s becomes overloaded. A slow call is no evidence against the end with
  the better link. A node that loses only an overloaded peer marks that peer down.
- **Failed attempts:** With the usual exemption of 15 s after a failure, a slow node that was briefly marked down kept its roles for
  20 s. With one threshold, the fluctuating delay of a lossy link took as long.
- **Test:** `CongestedLinkTest`, `LinkDelayTest`, the congestion tests of `OverloadDetectorTest`, and
  `FailureDetectorLinkTest.OverloadedEndIsMarkedDownByTheOtherEnd`.
- **Cost:** Three optional fields in the load response, and an atomic addition per TLS read and write. Relief takes 6 to 7 s, and 14 s was seen when the node was first marked down. A slow link
  looks like a busy one while tiles are copied, or if its node carries 1.5 times the traffic of every other, as the leader of the only
  feed can. Only the transfer delay relieves the node then.
- **Open:** The rule also does not apply during a rebuild, or below a delay of 3 s in a busy cluster. With one active feed and a
  link of 15 or 25 Mbit/s, its leader was relieved only after 14 s or more, in four of four runs. No fix was attempted: heartbeats do not
  tell a slow link from a saturated fast one, so it needs a measure of each link's capacity.
  `test_slow_leader_of_the_only_active_feed_loses_it_within_10_seconds` shows that case; the other two have no system test.
