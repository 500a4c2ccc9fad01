# Rebuilds, backups and restores did not know which losses were accepted

Found by an independent tester (a model).

- **Symptom.** A restore accepted the loss of any part. A rebuild of etcd forgot acceptances. After an accepted loss, `backup` exited with 1 and omitted the earlier records of the log, and past times and reports got 500.
- **Cause.** Only etcd had the acceptance, every truncation implied one, and only feeds stated it in their tails.
- **Fix.** See [accepted-losses.md](../accepted-losses.md).
- **Test.** tests/system/recovery/test_loss_records.py, `ChainReconstructionTest.NewestHeaderStatesWhichLossesOfPartsAreAccepted`.
- **Cost.** New fields in etcd, segment headers and manifests, all from feature version 5. A log with a loss rolls once more after each takeover. The restore of an incomplete backup is degraded until an operator accepts the loss.
