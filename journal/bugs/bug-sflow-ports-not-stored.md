# The default sFlow direction counted twice with one command per file

- Found by: an independent tester (a model)
- Symptom: 960 packets instead of 480. No release had it.
- Cause: Each command began [the exemption of a port's first ingress sample](bug-sflow-default-omits-distinct-packets.md) again.
- Fix: The cursor stores each switch's ports, and the next file restores them. A switch whose ports exceed the cursor gets no further exemption.
- Test: `test_excess_of_both_sflow_directions_does_not_grow_with_each_command` failed before.
- Cost: 4 to 10 bytes per port. The first file of a command is opened twice, as for IPFIX. Speed was not measured.
- Second fix: A cursor held about 350 ports. States over 2,560 bytes are now compressed, and also use the bytes that the sequence numbers leave. `test_both_sflow_directions_count_once_with_many_ports` failed before. It costs a serialization and compression of up to 32 KiB per read.
- Open: Each log record repeats up to 16 cursors, and a session gets up to 1,024, so their size stays limited. Beyond about 5,000 ports, `collect` warns; a refusal would lose a socket's samples. A socket or a pipe that begins during an outage is decoded before the feed's cursors are known, and cannot be read again. `test_both_sflow_directions_count_once_beyond_the_stored_ports` is an expected failure.
