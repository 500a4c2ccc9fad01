# A slow lookup made a pipe count as one that began during an outage

- Found by: an independent tester (a model).
- Symptom: With a node paused for 1.5 s at its first packet, a repeated pipe without a spool was refused with 100 of 300
  packets. An IPFIX pipe lacked its stored templates, and stated the records before the next template as lost.
- Cause: To keep the pipe from blocking, a lookup of over 1 s counted as an outage.
- Fix: `ReadAheadBuffer` reads the pipe while the lookup and the next session are pending. The lookup is abandoned only
  if 128 MiB are buffered, at a stop, or if a peer waits for the feed.
- Tests: tests/system/test_slow_pipe_lookups.py. Its two `after_a_slow_lookup` tests failed before.
- Cost: Up to 128 MiB of memory, and a thread until the session opens.
- Unchanged: A pipe with a spool, whose packets must reach the disk, waits only 1 s. So does a pipe whose first session
  has not opened. An outage that begins between the lookup's answer and the next call blocks the pipe, now after 128 MiB.
