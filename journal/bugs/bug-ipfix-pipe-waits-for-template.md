# An IPFIX pipe withholds its records until its first template

- **Found by** a model, while it wrote the tests of other known issues.
- **Symptom:** the feed and the spool had an exporter's template, and a pipe had 10 of its records without one. After 10 s they were neither sent nor spooled, with or without an outage, so SIGKILL lost them. The exporter's next pipe stated `lost_packets=10`. With a template in an eleventh message, all records survived.
- **Cause, from reading the code:** `InputResumer::set_aliases()` waits for the pipe's first batch, which is decoded without the stored templates.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_crash_before_the_first_template_of_a_pipe_loses_at_most_750_ms`.
