# Repair of a stopped zone filled the other disks

Found by an independent tester (a model).

- **Symptom.** With three zones and disks 60% full, a stopped zone made every batch get `disk_full` after 24 s.
- **Cause.** Repair added copies until each group survived a further zone, which with two zones is all data twice. It stopped only at a full disk.
- **Fix.** The parts of one of three zones wait for its return or its drain, as its segments already did, and as the runbook said. In any cluster, parts and third copies in place of a node that is down and not draining leave an eighth of each disk to ingest.
- **Correction.** Skipping all repairs lost data; see bug-lost-zone-parts-never-repaired.md, which has the test.
- **Cost.** While one of three zones is down, a group may not survive a further disk. Above 7/8 of the disks, a dead node must be drained for its repair to finish.
