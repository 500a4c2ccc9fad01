# Inferred sFlow directions omitted ingress samples

Found by independent testers (models).

- **Symptom.** A trunk port lost 1,000 of 4,000 samples, and a neighbor that sprays flows lost a member. 0.4.0 counted both right.
- **Cause.** `SourceInterfaces` took the interface that all samples of a source share for its own, and alternating flows for both directions.
- **Fix.** The inference is deleted ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_ingress_samples_of_a_trunk_port_all_count`, `DeviceModelTest`.
- **Cost.** Both directions between aggregates count twice, as in 0.4.0, but with an unknown loss in each period.
