# A spool that had filled its disk prevented the collector's start

- **Found by** an independent tester (a model).
- **Symptom:** every start failed with `No space left on device`, and 63 files stayed undelivered.
- **Cause:** each run had to rewrite `state`.
- **Fix:** each frame's file has the spool's id, feed and key fingerprint, and the run number comes from the clock and the files, so `state` is optional. A damaged file is truncated in place.
- **Test:** `SpoolTest.FramesAreDeliveredWithADamagedOrUnwritableState`, `SpoolTest.SpoolOfVersion1IsDeliveredOnce`.
- **Cost:** spool format version 2; version 1 is still read.

The original script no longer fills its 256 KiB disk: its samples now take 62 files instead of 63, so its set-up fails. It holds with 128 KiB.
`test_spool_on_a_full_disk_is_delivered` replaces it, and sends samples until the disk is full.
