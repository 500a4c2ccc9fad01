# After an accepted gap, `at=now` and `index=open` got 503 without end

- **Found by** an independent tester (a model).
- **Symptom:** clients kept retrying a window that began before the gap.
- **Cause:** the expiry of a newest window was always taken for a lagging frontier, which retention can overtake.
- **Fix:** the query reads the feeds' tails, and answers 410 if the newest window of one begins below its floor.
- **Test:** `test_windows_after_an_accepted_gap_are_answered`.
- **Cost:** one request per leader for each such refusal.
