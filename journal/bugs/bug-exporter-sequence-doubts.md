# Exporters' sequences gave exact answers where there were none

Found by independent testers (models).

- **Symptom.** A copy of a forgotten datagram counted twice, and an unnoticed IPFIX restart kept the former rate, both unstated. An sFlow uptime that restarted alone stated all earlier datagrams as lost. IPFIX records before the options template of their scope never counted.
- **Cause.** Each was decided by the likelier of two causes.
- **Fix.** The first three are an unknown loss. Those records count when their wait ends, if the exporter has one rate.
- **Tests.** `CopyOfAForgottenDatagramIsAnUnknownLoss`, `RateThatHasChangedAfterAnUnobservedPauseIsAnUnknownLoss`, `UptimeThatRestartsAloneStatesNoFalseNumber`, `RecordsBeforeTheirScopeCountAtTheOnlyRate`.
- **Cost.** None measured. The datagram after such a copy can still state a false gap.
