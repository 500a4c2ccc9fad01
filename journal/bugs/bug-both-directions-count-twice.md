# sFlow of link aggregates and IPFIX counted both directions

Found by an independent tester (a model).

- **Symptom.** Every packet counted twice (sflow_lag_directions_count_twice, and a lead for IPFIX).
- **Cause.** The rule was part of the sFlow decoder, and applied only if a data source equaled an interface.
- **Fix.** `DirectionFilter` has the rule for both protocols. `SourceInterfaces` learns the interface of each data source ([design](../exporter-restarts-and-directions.md)).
- **Tests.** `SflowRepeatedTrafficTest.MembersOfAggregatesCountOnce`, `IpfixTest.PacketSampledInBothDirectionsCountsOnce`, `IpfixStreamTest.ScopesAndDirectionsContinueAcrossCommands`.
- **Cost.** Snapshot version 3 for such exporters.
