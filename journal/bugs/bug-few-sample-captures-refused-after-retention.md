# A copied directory of a few sample captures is refused after retention

- **Found by** an independent tester (a model).
- **Symptom:** 3 sFlow captures of 100 switches, or 12 IPFIX captures, expired. A copy of their directory was refused, and its new capture was not sent. Nothing counted twice. 0.2.0 accepts it.
- **Cause, from reading the code:** since [large cursors are no longer repeated](bug-sample-cursors-fill-log.md), they expire with their records even in a feed of at most 16 inputs.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_copied_directory_of_12_ipfix_captures_is_accepted_after_retention`.
