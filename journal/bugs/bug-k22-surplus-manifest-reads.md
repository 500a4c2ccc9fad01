# A new leader read a batch of manifests twice

- **Found by** the part simulation, with seeds 31598 and 57184.
- **Cause:** a holder's request activated the auditor while its first read was in progress. The auditor then visited that batch, although the checkpoint
  that it had adopted meanwhile covered it. No data was at risk.
- **Fix:** a read that began before the checkpoint was adopted is discarded.
- **Test:** `PartSimulationTest.ActivationDuringTheFirstReadVisitsNoSettledFrame`.
- **Cost:** none.
