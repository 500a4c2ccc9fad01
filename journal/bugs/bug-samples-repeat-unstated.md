# Samples without a direction counted twice, or own packets not at all, unstated

Found by independent testers (models).

- **Symptom.** Few flows or tunnels between aggregates, packets that leave through their input port, the source 0 and IPFIX without `flowDirection` counted twice. A device's own packets on a forwarding port were omitted.
- **Cause.** Evidence that was too weak to omit a sample had no effect.
- **Fix.** It is an unknown loss per period ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_repeated_samples.py`, `DeviceModelTest`.
- **Cost.** Each sample without a direction is hashed.
