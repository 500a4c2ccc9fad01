# A spool that had filled its disk prevented the collector's start

- **Found by** an independent tester (a model).
- **Symptom:** every start failed with `No space left on device`, and 63 files stayed undelivered.
- **Cause:** each run had to rewrite `state`.
- **Fix:** each frame's file has the spool's id, feed and key fingerprint, and the run number comes from the clock and the files, so `state` is optional. A damaged file is truncated in place.
- **Test:** `SpoolTest.FramesAreDeliveredWithADamagedOrUnwritableState`, `SpoolTest.SpoolOfVersion1IsDeliveredOnce`.
- **Cost:** spool format version 2; version 1 is still read.
