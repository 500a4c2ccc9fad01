# A collector that failed before its session did not spool its buffer

- **Found by** an independent tester (a model).
- **Symptom:** 4,800 of 14,400 headers were missing, and no loss was stated.
- **Cause:** `spool_remaining_groups` returned if no session had opened.
- **Fix:** it spools without a session too.
- **Test:** `test_timeout_spools_every_header_that_was_read[False]`.
- **Cost:** a collector that is refused at its start also leaves what it has read in the spool.
