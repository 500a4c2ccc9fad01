# IPFIX routers behind one address lost egress records

Found by independent testers (models).

- **Symptom.** One router's egress records were omitted, with only a warning. 0.4.0 counted them. A probe that states only `ingressInterface` lost them too.
- **Cause.** A sender address was one device, and any input port of an egress record was believed.
- **Fix.** Each observation domain is a device until a link shows otherwise. Until then all records count, with an unknown loss ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_ipfix_routers_behind_one_address_all_count`, `IpfixTest.ProbeThatStatesOnlyAnIngressInterfaceKeepsItsEgressRecords`, `DeviceModelTest`.
- **Cost.** Line cards of one router state an unknown loss at the start.
