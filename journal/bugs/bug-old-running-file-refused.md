# A follower refused the future packets of a running capture whose file was over 60 s old

- **Found by:** an independent tester (a model).
- **Symptom:** All 15,000 later packets were missing.
- **Cause:** The age of the first packet decided whether ambiguous packets are discarded or end the file.
- **Fix:** They are discarded if they are in the period of a live input, of another follower or of the file's deleted predecessor, or if the newest file has grown since its refusal.
- **Tests:** `test_refused_file_is_continued_once_it_grows`, `FollowerDiscardsOnlyThePeriodOfItsPredecessor`, `FollowerSendsTheRestOfAFileThatAdjoinsAnUnclosedDeletedOne`.
- **Cost:** A file that is refused and then continued states two unknown losses.
