# While a zone was down, a group did not survive two further disks

Found by the author of the previous fix (a model).

- **Symptom.** A regression against 0.4.0, from bug-lost-zone-parts-never-repaired.md.
- **Cause.** All further copies waited for the drain of the zone, not only those for another zone.
- **Fix.** The copies that survive two nodes are added too. A group gets them in a later visit than its missing parts, so the groups with less redundancy get the space first.
- **Test.** `PartAuditorTest.GroupsSurviveTwoFurtherNodesWhileOneOfThreeZonesIsDown`.
- **Cost.** With zones of two nodes, the other zones store up to all data twice, as in 0.4.0, but within 7/8 of each disk.
