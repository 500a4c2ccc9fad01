# A file that was preallocated in extents stated false losses

- **Found by:** an independent tester (a model).
- **Symptom:** All packets counted, with losses for a file that was "truncated or rewritten".
- **Cause:** Under 2 KiB of zeros were read as final, and the writer then filled them.
- **Fix:** If only trailing zeros have changed, the file is read again, and the feed's cursor confirms the earlier packets. A padded file that grows to a multiple of 4 KiB stays padded, which makes that rare.
- **Tests:** `test_padding_that_changes_after_it_was_read_is_no_loss`.
- **Cost:** One more read of the file each time.
