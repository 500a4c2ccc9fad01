# The read after a writer failure was not spooled

- **Found by** an independent tester (a model).
- **Symptom:** 100 headers left the pipe, and were neither in the feed nor in its losses.
- **Cause:** the failed writer refused the batch, and the submitter discarded it with the rest of its read.
- **Fix:** the submitter offers the whole read, also after a failed wait, and a failed writer with a spool retains it for the final spooling.
- **Test:** `test_timeout_spools_every_header_that_was_read[True]`.
- **Cost:** a failing collector can exceed its buffer by one read.
