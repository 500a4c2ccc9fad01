# A late upload that was interrupted and resumed was an unknown loss

- **Found by:** an independent tester (a model). 0.4.0 does not have it.
- **Symptom:** All 10,000 packets were counted, but the feed stated an unknown loss.
- **Cause:** `finish_file()` made a truncated late upload a definite failure as soon as its writer had closed it.
- **Fix:** It waits for its rest for 20 s, like other damaged files. A stop still states the loss.
- **Test:** `test_late_upload_that_is_resumed_is_no_loss`.
- **Cost:** A crash of the follower within those 20 s cancels the loss. An upload that resumes later, or after a stop has stated the loss, is still a false loss.
