# `index=K` stayed unavailable after a forced takeover of the publisher

- **Found by** an independent tester (a model), as a regression of [the fix for lost records](bug-lost-publisher-records-change-merged-windows.md).
- **Symptom:** `index=K` with `feeds=all` got 503 on a healthy cluster until another kind of query reached the node.
- **Cause:** the node refused a cached frontier with an undecided `unknown_membership_end`, but did not refresh it, because the window counted as published.
- **Fix:** such a frontier is refreshed first.
- **Test:** `test_view_with_undecided_membership_is_refreshed` fails without the fix.
- **Cost:** one call to the publisher per attempt while the offset is undecided.
