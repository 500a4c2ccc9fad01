# `follow_windows` dropped a filter that was an iterator

- **Found by** an independent tester (a model).
- **Symptom:** unfiltered answers, without an error.
- **Cause:** the first request exhausted the iterator, and an empty exclusion is omitted.
- **Fix:** the follower formats its parameters once.
- **Test:** `test_follower_sends_iterators_with_every_request` in tests/python_client/test_client_integrity.py.
- **Cost:** none.
