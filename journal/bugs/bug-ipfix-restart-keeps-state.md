# A restarted IPFIX exporter kept parts of its state

Found by an independent tester (a model).

- **Symptom.** After a collector's crash, samples of 1:10 counted at 1:1000 (ipfix_stale_template_after_crash). After a stop, a gap was weighed by the discarded rate (ipfix_loss_has_discarded_rate). Records that were missing after the restart were no loss.
- **Cause.** A restart was recognized only by a new process that had exact sequence numbers, and it reset the templates and rates alone.
- **Fix.** `IpfixSequence::is_restart` decides in every process, and `discard_configuration` resets templates, rates, held records and the weight. After a crash the stored number remains as a lower bound, which streams renew ([design](../exporter-restarts-and-directions.md)).
- **Tests.** `IpfixStreamTest.RestartDiscardsTheRateWithOrWithoutAStopOrACrash`, `IpfixTest.GapAmongSeveralRatesIsAnUnknownLoss`, `IpfixTest.ExporterThatNumbersWronglyKeepsItsTemplates`.
- **Cost.** An IPFIX stream writes a snapshot each minute, and about 10 more after a configuration change. An exporter that restarts while no collector runs, and passes its former number, looks like a gap.
