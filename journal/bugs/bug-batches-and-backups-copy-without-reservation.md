# The largest batches and their backup are copied without a reservation

- **Found by** independent testers (models).
- **Symptom:** `.hdrx` batches of 36 MiB took a node to 265 of 256 MiB, and a backup of such frames took one to 195 of 192 MiB in one of four runs.
- **Causes:** the conversion of a body doubled it without a reservation. A leader kept a window's sum while it encoded the parts, and copied each volume table twice more.
  By reading, a backup request read a second frame that it then discarded, and copied the first beside a reservation of 12 MiB.
- **Fix:** the conversion and the backup's copy wait as jobs, and the other copies are gone. **It is partial:** a node of 192 MiB still reaches 196 instead of 224 MiB ([unequal-memory.md](../unequal-memory.md#results)).
- **Test:** none fails reliably without the fix. In one run each of the backup script, the ingest peaked at 211 MiB before and 172 after, and the backup at 185 and 177.
- **Cost:** on a node whose budget is used up, a large `.hdrx` batch can wait 2 s, and so do the later batches of its connection.
