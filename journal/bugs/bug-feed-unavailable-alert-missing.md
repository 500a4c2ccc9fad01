# No alert named a feed without a leader

- **Found by** an independent tester (a model).
- **Symptom:** a feed whose takeover could not finish raised no `TrafmatFeedUnavailable`.
- **Cause:** only a ready leader exports `trafmat_feed_problem`.
- **Fix:** up to eight nodes export `trafmat_feed_configured` for every feed, and the rule also fires for a feed without the other series.
- **Test:** the first case of `tests/alerts/alerts_test.yml`, and the check in `tests/system/test_http.py` that the rules use exported series.
- **Cost:** eight more series per feed. Every node must be scraped.
