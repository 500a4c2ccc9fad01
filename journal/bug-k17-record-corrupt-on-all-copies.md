# A record that is corrupt on all copies

- **Found by** an earlier run.
- **Symptom:** its windows get 503, and repair read the segment up to that record every second, within the repair rate that other segments need.
- **Fix:** repair backs off to 16 s for that segment. Copies whose read errors pass [count again](bug-read-error-not-repaired.md).
- **Still open:** nothing else holds the record's packets, so its windows cannot be answered. The refusal stays 503, because a read error can pass and an
  operator can restore a file. It names each file and offset.
- **Checked** on three processes with one record corrupt on each, after a restart: its window got 503, while five others, the newest window and ingest worked,
  and the status had one unavailable segment.
- **Also open:** on two nodes, copies that are corrupt in different records stay readable but are not repaired. Replacing either would first delete the only
  intact copy of a record.
