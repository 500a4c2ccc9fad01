# With `--feed NAME`, a collector read nothing until the cluster answered

- **Found by** an independent tester (a model).
- **Symptom:** 2,000 of 3,000 samples were missing, and no loss was stated.
- **Cause:** the name, and missing RPC addresses, were looked up before the input was opened.
- **Fix:** the writer looks both up in the background while it buffers. A frame that is spooled before that has the name instead of the id.
- **Test:** `test_collector_spools_before_its_lookups_succeed`.
- **Cost:** spool format version 2. Spooled frames whose name has since been removed need that name again.
