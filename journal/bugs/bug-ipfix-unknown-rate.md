# IPFIX without a stated rate counted as unsampled (K13)

- Found by: an earlier run, as a known issue
- Symptom: The feed stated `sampling_rate` 1 for records of an unknown rate.
- Cause: The decoder gave such a record the weight 1.
- Fix: A record waits for its options record for up to 15 minutes of export time; over 1,048,576 are stated as lost.
  If no rate is ever stated, `collect` fails and names `--ipfix-sampling-rate`, and `analyze` counts the records
  with a `sampling_rate` of null. Refusing in `analyze` too was tried first, but a reference input has no rate.
- Test: `IpfixTest.UnknownRateIsNeverStatedAsOne`, `test_analyze_does_not_state_an_unknown_rate`
- Cost: Exporters that state no rate need the option. Held records count after later ones of other samplers, and are
  not spooled.
