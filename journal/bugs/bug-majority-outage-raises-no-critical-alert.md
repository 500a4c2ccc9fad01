# The loss of two of three hosts raised no critical alert

- **Found by** an independent tester (a model).
- **Symptom:** Only the warning `TrafmatNodeDown` fired. Release 0.2.0 raised `TrafmatEtcdUnreachable`.
- **Cause:** The survivor's credential lease expires, so it refuses scrapes, and every critical rule needed a node's series.
- **Fix:** `TrafmatClusterUnavailable` fires when no node answers scrapes.
- **Test:** `tests/alerts/alerts_test.yml`.
- **Cost:** None.
