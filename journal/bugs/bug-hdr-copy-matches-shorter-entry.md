# A mirror of a logrotated `.hdr` file counted its end at every rotation

- **Found by:** an independent tester (a model).
- **Symptom:** 13,000 packets for 5,000.
- **Cause:** After a match with the file's own entry, all further headers were sent, although a longer entry had them.
- **Fix:** An entry that has continued a version of the file is its own too. Any other entry that continues the match makes those headers ambiguous.
- **Tests:** `CopyOfALongerVersionAddsNothing`, `GrowthThatAnotherFileHasSentIsAmbiguous`.
- **Cost:** None.
