# A down, draining node was `drained` while a group needed it

- **Found by** the part simulation (seeds 20776, 51094 and 99285). An independent tester (a model) showed it on real processes.
- **Symptom:** `remove-node` succeeded for a node whose relocated parts an unavailable group needed.
- **Cause:** a leader cannot list a node that is down, and the manifests do not name the holders of relocated parts.
- **Fix:** while a group is degraded, every node that cannot be listed counts as storing.
- **Test:** `PartSimulationTest.DownDrainingNodeWithRelocatedPartsIsNotDrained`.
- **Cost:** a dead node can be removed only once repair has completed every group.
