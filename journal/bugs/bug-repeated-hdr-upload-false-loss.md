# A .hdr upload that was repeated in place was a false loss

- **Found by** an independent tester (a model).
- **Symptom:** all 10,000 packets, and one unknown loss.
- **Cause:** `find_replacement` needed a timestamp.
- **Fix:** equal first headers with at least 8 links identify a version too.
- **Test:** `test_hdr_upload_that_is_repeated_from_its_start_is_no_loss`.
- **Cost:** with fewer links, the next file of a ring can begin with the same headers, and the end of the overwritten one can be unread. That loss is still stated.
