# A collector of 0.4.0 refused a feed after one IPFIX egress record

Found by independent testers (models).

- **Symptom.** It refused snapshot version 3, at any feature version.
- **Cause.** New fields were inserted among the old ones.
- **Fix.** They are in a second field of the ledger value, which 0.4.0 ignores ([sample-proofs.md](../sample-proofs.md)).
- **Tests.** `test_collectors_of_both_releases_share_the_templates_of_egress_records`.
- **Cost.** Format: `LedgerExporterSnapshot.extension`. After a collector of 0.4.0, its content is learned again.
