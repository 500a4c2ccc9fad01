# Cursors of earlier sample inputs filled the log

- Found by: an independent tester (a model). It was a regression since 0.2.0.
- Symptom: a followed sFlow directory or a restarted socket added up to 12 GB per day to each copy of its log, instead of 0.4 GB.
- Cause: every record repeated the cursors of up to 16 inputs, and a cursor had grown from 64 to 10,240 bytes.
  The leader also cached the cursors of all retained inputs.
- Fix: a new input starts a new list if the earlier cursors exceed 4,096 bytes. Beyond the newest 10 MiB of cursors, the leader
  caches only those that its last search needed, and reads others from the log again. It still caches the aliases of each retained input.
- Tests: `FeedStateTest.RecordsDoNotRepeatLargeCursorsOfEarlierInputs` fails without the fix.
  `FeedWriterTest.CursorsThatTheLeaderEvictedAreReadAgain` checks lookups after an eviction, but not the memory usage.
- Cost: no format changes. A new leader's first search reads one record per retained input with a large cursor, instead of one per 16.
  Such a cursor expires with its input's last record once another input follows. Each record still has its own input's cursor.
