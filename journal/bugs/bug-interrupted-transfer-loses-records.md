# A takeover trusted a partly restored copy

- **Found by** a model, with seed 190 of the log simulation's read errors. It was reproduced only in virtual time.
- **Symptom:** a takeover dropped committed records without an error, although a disk had them intact.
- **Cause:** two members had passing read errors. A takeover deleted one's copy, and crashed while it restored it. The next takeover counted the
  short copy and a lagging member's as an intact quorum, and so ignored the complete copy, which was marked corrupt.
- **Fix:** a file's header states the end of the transfer that created it. A shorter copy supplies records, but does not prove that a record is absent.
- **Tests:** `LogSimulationTest.InterruptedTransferDoesNotOutvoteACopyWithAReadError` and `IncarnationRuleTest.PartlyRestoredCopyDoesNotCount`.
  The simulation's fault model likewise no longer counts such a copy as repaired (seed 6758).
- **Cost:** a field in the segment header. With two damaged disks, the log may wait for a forced takeover where it used to continue.
