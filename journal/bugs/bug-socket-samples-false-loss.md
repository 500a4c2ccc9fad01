# Samples that a socket delivered between two captures were stated as lost

- Found by: an earlier run, as a known issue
- Symptom: They counted, and were also `lost_packets`. A gap between a socket and a capture was not stated.
- Cause: A socket's collector recorded no sequence numbers.
- Fix: It records a cursor with the first and last number of each exporter, under the alias of the captures. It precedes a capture by its time or, whatever the clocks, if it begins where an earlier capture ends.
- Test: the three tests with `socket` in test_sample_exporter_state.py failed before. Their captures now have the socket's sender address, which is part of an exporter's identity; with another one they were another exporter.
- Cost: About 200 bytes, and 24 per exporter, in each log record and for each of the last 16 runs. Data sources are left out to keep that small, so a gap after a socket has an unknown size in sFlow. A run that ends with counters or options [adds a skipped header](bug-options-only-capture-false-loss.md). A run whose session never opens has no key for its cursor, and records no numbers. Speed was not measured.
- A gap between a capture and a following socket has [its own fix](bug-socket-forgets-exporters.md).
