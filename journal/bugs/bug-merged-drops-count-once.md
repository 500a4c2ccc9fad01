# Drops of merged packets were stated as single packets

Found by an independent tester (a model).

- **Symptom.** A paused interface collector stated a loss of 5% where it was 51%.
- **Cause.** `tp_drops` and pcapng's counters count socket buffers, and each captured buffer counts as its segments.
- **Fix.** `MergedDrops` adds an unknown loss to the drops of any capture that has shown a merged packet, before or after them. The drops stay in `lost_packets` as a lower bound.
- **Tests.** `InterfaceSourceTest.DropsOfMergedPacketsAreALowerBound`, `StreamSourceTest.DropsAmongMergedPacketsAreALowerBound`.
- **Cost.** None. If every merged packet of a capture was dropped, nothing shows it.
