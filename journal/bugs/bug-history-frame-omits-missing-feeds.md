# Python's frame of a history omits the missing feeds

**Found by** an independent tester (a model), by reading.

**Symptom and cause.** `make_history_frame` had no column for `missing_feeds` or `silent_feeds`, so a point that lacked a feed looked complete.

**Fix.** A count of each, if any point has one. **Test.** The history frame in `tests/python_client/test_client_queries.py`. **Cost.** None.
