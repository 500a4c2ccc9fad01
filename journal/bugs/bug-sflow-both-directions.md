# sFlow of both directions counted twice (K12)

- Found by: an earlier run, as a known issue
- Symptom: An agent that samples ingress and egress doubled its traffic, with a warning.
- Cause: The default direction was `both`.
- Fix: The default is `once`. The sampled ingress ports belong to the switch, so they apply across its sub-agents. A
  port stops counting as sampled once egress samples show that it should have sent 4,096 samples. A gap in a source
  that has both counted and excluded samples is an unknown loss. Egress samples before a port's first ingress sample
  still count, because nothing shows yet that the port is sampled.
- Test: `SflowTest.PacketSampledAtIngressAndEgressCountsByDirection`
- Cost: Counts of such agents fall. Resuming their captures from an earlier release needs `--sflow-direction both`,
  as do reference values that count every record. Two hash lookups per sample replace a cache; the speed was not
  measured.
