# A grown capture with a missing fragment was refused

- Found by: an independent tester (a model)
- Symptom: 3,987 of about 39,987 samples after a restart.
- Cause: Incomplete datagrams were flushed at the end, so the order depended on the file's length.
- Fix: See [the missing fragment](bug-lost-fragment-false-loss.md).
- Test: The same test compares prefixes of a capture.
- Cost: As there.
