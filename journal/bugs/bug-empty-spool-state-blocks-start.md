# A damaged spool `state` prevented every start

- **Found by** an independent tester (a model).
- **Symptom:** each run exited with 1.
- **Cause:** only `state` had the spool's id, feed and key fingerprint.
- **Fix:** see [the mechanism](bug-full-spool-disk-prevents-start.md). Version 1 frames with a damaged `state` are still refused, because nothing tells their feed or whether they are committed; the message names the way out.
- **Test:** `SpoolTest.FramesAreDeliveredWithADamagedOrUnwritableState`.
- **Cost:** none beyond the mechanism.
