# A restarted IPFIX collector made its feed unsampled

- Found by: an independent tester (a model)
- Symptom: Ten records before the options record gave `sampling_rate` 1, and 1,001,010 packets for 2,010 samples.
- Cause: Those records had the weight 1, and the first read fixes the rate.
- Fix: See [the unknown rate](bug-ipfix-unknown-rate.md).
- Test: `IpfixTest.RecordsWaitForTheirRate`
- Cost: After a restart, samples are delayed until the next options record.
