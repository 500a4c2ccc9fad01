# The default sFlow direction counted twice with one command per file

- Found by: an independent tester (a model)
- Symptom: 960 packets instead of 480. No release had it.
- Cause: Each command began [the exemption of a port's first ingress sample](bug-sflow-default-omits-distinct-packets.md) again.
- Fix: The cursor stores each switch's ports, and the next file restores them. A switch whose ports exceed the cursor gets no further exemption.
- Test: `test_excess_of_both_sflow_directions_does_not_grow_with_each_command` failed before.
- Cost: 4 to 10 bytes per port. The first file of a command is opened twice, as for IPFIX. Speed was not measured.
- Open: Each log record repeats cursors, so they hold 2,560 bytes of ports. A socket or a pipe that begins during an outage is decoded before the feed's cursors are known, and cannot be read again. `test_both_sflow_directions_count_once_beyond_the_stored_ports` is an expected failure.
