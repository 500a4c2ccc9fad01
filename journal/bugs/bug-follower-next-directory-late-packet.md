# One late record made the follower of the next directory discard 750 ms

- **Found by:** an independent tester (a model). 0.4.0 does not have it.
- **Symptom:** The next directory's first record was 2 ms late. 7,501 new packets were discarded, with an unknown loss.
- **Cause:** `set_first_key()` took any overlap above 1 ms with another follower for a second capture.
- **Fix:** Between two followers, the overlap must exceed 51 ms (`overlaps_follower()`). That limit is a choice, not a measurement.
- **Test:** `LateFirstRecordOfTheNextDirectoryIsNoHandover`.
- **Cost:** A handover whose timestamps overlap by less gets no allowance for a longer path. A record that is later than the limit still causes the discard.
