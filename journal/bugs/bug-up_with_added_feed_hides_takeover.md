# `up --feeds N` hid a pending forced takeover

- **Found by:** an independent tester (a model). Also in 0.2.0.
- **Symptom:** with two of three node directories lost and more feeds than at creation, `up` printed nothing and wrote no `cluster.json`.
- **Cause:** it retried `PUT /v1/feeds/N`, whose error does not name the waiting log, and never requested `/v1/ready`.
- **Fix:** after each failed `PUT`, `up` reads the cause from `/v1/ready`.
- **Test:** `test_up_with_an_added_feed_reports_a_pending_forced_takeover`.
- **Cost:** in that state, `cluster.json` exists before new feeds and names do.
