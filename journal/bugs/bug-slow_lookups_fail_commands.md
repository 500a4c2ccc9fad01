# `status` and `query` failed while each host name lookup took 5 s

- **Found by:** an independent tester (a model). Also in 0.2.0.
- **Symptom:** with five named nodes and the primary name server down, both exited with "resolve HOST: timed out".
- **Cause:** each attempt started one lookup, timed out after 3 s and moved to the next name. `--timeout` ended before it returned to a resolved one.
- **Fix:** after a timeout, `ApiClient` starts the lookups of all nodes, so a later attempt finds a result.
- **Test:** `ApiClientLookupTest.TimeoutStartsTheLookupsOfAllNodes`.
- **Cost:** after a timeout, at most one lookup and thread per named node. Such a command takes about 8 s; slower lookups need a longer `--timeout`.
