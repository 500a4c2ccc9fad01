# A stopped pipe's successor on a longer path repeated the difference

- **Found by:** an independent tester (a model).
- **Symptom:** About 165 packets counted twice, without a loss.
- **Cause:** A pipe does not name its interface, so the successor was taken for a restart. A margin for all of them would discard up to 750 ms at each restart.
- **Fix:** A successor that begins within 750 ms holds its records of that time, and searches them for the hashes of the stopped pipe's last 32 distinct packets. The records up to the last one are ambiguous.
- **Tests:** `SuccessorOfAStoppedPipeDiscardsOnlyWhatItRepeats`.
- **Cost:** After such a restart, the first headers wait up to about 1 s. The search ends after 2^20 records, and finds nothing in traffic whose headers all recur. A flow whose IP ids wrap within 750 ms can cause a false discard, which is stated.
