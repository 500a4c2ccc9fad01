# An IPFIX probability of NaN was converted to an integer

- **Found by** `ipfix_fuzzer` under UBSan.
- **Symptom:** undefined behaviour for a record with a `samplingProbability` of NaN, followed by a `samplingPopulation` of 0.
- **Cause:** `std::clamp` returns NaN unchanged.
- **Fix:** a value that is not at least 1 states no rate.
- **Test:** `IpfixTest.NanProbabilityStatesNoRate`, which needs `PRESET=asan` to fail.
- **Cost:** none.
