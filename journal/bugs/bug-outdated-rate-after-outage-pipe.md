# An input after a buffered IPFIX pipe counts at an outdated rate

- **Found by** an independent tester (a model).
- **Symptom:** a pipe began during an outage, and its rate changed from 100 to 1,000. The next input counted at 100 until its next options record: 280 packets instead of 730, without a loss or a warning.
- **Cause, from reading the code:** such a pipe stores no exporter state, so `SampleResumer` uses an older cursor's, if that is within `kMaxStateAge`.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_rate_change_in_a_buffered_pipe_applies_to_the_next_input`.
