# label_version revealed real addresses, and labels reached terminals

- **Found by** an independent tester (a model): `clients/label_version_reveals_addresses, clients/label_controls_reach_terminal`.
- **Symptom:** 32 uploads without a token inverted a pseudonym. C1 controls in a label were printed.
- **Cause:** the version was an unkeyed digest of the anonymized table. Only ASCII controls were refused.
- **Fix:** the digest is keyed from feature version 5; earlier versions still load. C1 controls, line separators and bidirectional overrides refuse a file. CSV also guards a formula after a semicolon.
- **Test:** `test_version_depends_on_the_key`, `LabelFileTest.AmbiguousTableIsRefusedInEveryOrder`.
- **Cost:** an operator's token can still read the anonymized tables from a backup.
