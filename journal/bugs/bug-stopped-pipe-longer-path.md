# A stopped pipe's successor on a longer path repeated the difference

- **Found by:** an independent tester (a model).
- **Symptom:** About 165 packets counted twice, without a loss.
- **Cause:** A pipe does not name its interface, so the successor was taken for a restart. A margin for all of them would discard up to 750 ms at each restart.
- **Fix:** A successor that begins within 750 ms holds its records of that time, and searches them for three quarters of the stopped pipe's last 32 hashes within 64 records. The records up to there are ambiguous. So are those of a successor that begins within an earlier pipe.
- **Tests:** `SuccessorOfAStoppedPipeDiscardsOnlyWhatItRepeats`.
- **Cost:** After such a restart, the first headers wait up to about 1 s. The search ends after 2^20 records, and finds nothing in traffic whose headers all recur. If the capture program is stopped instead of the collector, a successor that begins after its end is not searched.
