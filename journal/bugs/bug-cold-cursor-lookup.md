# A socket lost its samples while a new leader searched all cursors

- **Found by** an independent tester (a model).
- **Symptom:** a feed had 7,000 IPFIX captures of 100 domains. After a restart of the node, a socket without a spool did not get their templates, and lost all its 30,000 samples. The loss was stated (`cold_cursor_lookup`).
- **Cause:** since [large cursors are no longer repeated](bug-sample-cursors-fill-log.md), each such input has its own checkpoint. The search read all of them, even once it had enough matches, which exceeded `kCursorLookupTimeout` of 3 s.
- **Fix:** the search ends once every alias has more than `kMaxCursorsPerAlias` (1,024) inputs.
- **Tests:** `CursorSearchTest.SearchEndsAtTheFirstOmittedInput` fails without the fix, with 2,047 reads instead of 1,024. `CursorSearchTest.SearchContinuesForAnAliasBelowTheLimit` checks that an old input is still found.
  With the fix, the tester's script lost no sample after either of two restarts, and the socket's samples arrived within 1.1 s on a loaded host.
- **Cost:** no format changes. A search that ends early neither evicts older cached checkpoints nor sets `expired_file_time`, which only files without timestamps use.
- **Remaining:** a file has aliases that few inputs share, so its first lookup on a new leader still reads the whole chain: 4.0 and 6.1 s in that run, and under 0.3 s afterwards. A file waits for the lookup.
  A socket's first lookup still reads up to 1,024 records serially. If that takes over 3 s, the socket counts as one that [begins during an outage](../../docs/operators/sampled-input.md).
