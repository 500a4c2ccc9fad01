# sFlow of both directions counted twice at its start

- Found by: an earlier run, as a known issue
- Symptom: 12 packets instead of 10.
- Cause: Nothing shows that a port is sampled before its first ingress sample.
- Fix: Its earlier egress samples count instead of as many ingress samples of the same port. Holding them would delay agents that sample only the egress.
- Test: `test_sflow_of_both_directions_counts_once_from_its_start`, an expected failure before the fix.
- Cost: The excess remains until those ingress samples have arrived. Speed was not measured.
