# `query` can fail while each host name lookup takes 5 s

- **Found by:** an independent tester (a model).
- **Symptom:** with five named nodes and the primary name server down, 3 of 8 queries exit with "the publisher did not respond". Release 0.2.0 fails too.
- **Cause:** from the code, a node connects to the publisher on first use, which needs a lookup. The command has spent 8 s of its 10 s on its own lookups, and does not retry.
- **Change:** no fix was attempted before the release. The changelog's claim is corrected.
- **Test:** `test_first_queries_succeed_despite_slow_lookups`, a slow expected failure.
- **Fixed later:** see [host-name-lookups.md](../host-name-lookups.md).
