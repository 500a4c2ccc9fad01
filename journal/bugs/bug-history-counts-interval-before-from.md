# A history included the interval that began before `from`

- **Found by** an independent tester (a model).
- **Symptom:** Two adjacent histories had the same peak.
- **Cause:** The first step of the peak index includes the interval that contains its start, which only the gauges need.
- **Fix:** A history reads one more step before `from`, and discards it.
- **Test:** `QueryServiceTest.HistoryOmitsTheIntervalThatBeganBeforeIt`.
- **Cost:** Packets of up to 5 s after `from` are in the preceding history only, as documented.
