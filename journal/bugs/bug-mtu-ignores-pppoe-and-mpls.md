# `--mtu` undercounted merged packets in PPPoE or MPLS

- Found by: an earlier run, as a known issue
- Symptom: 10 segments instead of 11.
- Cause: Those headers were not subtracted from the MTU.
- Fix: `count_mtu_overhead_bytes` gives their size.
- Test: `test_merged_packet_in_an_encapsulation_counts_as_its_segments`, an expected failure before the fix.
- Cost: The link headers of a packet above the MTU are parsed once more. Speed was not measured.
