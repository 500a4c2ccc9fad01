# `TrafmatPacketsLost` missed the loss of an outage of over 10 minutes

- **Found by** an independent tester (a model).
- **Symptom:** No alert, although the answers stated the loss.
- **Cause:** A feed without a leader has no series, so the minimum of 10 minutes already included the loss.
- **Fix:** The rule also compares with the last value that is at least 10 minutes old, under any feed name.
- **Test:** `tests/alerts/alerts_test.yml`.
- **Cost:** Each evaluation reads three days of two series per feed.
