# `index=open` was behind an earlier answer

- **Found by** an independent tester (a model).
- **Symptom:** after a time range or an explicit index, the open prefix was shorter in most rounds.
- **Cause:** those answers read the tails, and `index=open` read only the paced frontier.
- **Fix:** each feed's leader remembers the last tail that it disclosed to an answer, and `index=open` takes the larger of that and the frontier. The sealed frontier also advances the open one.
- **Test:** `OpenPrefixIsNeverBehindAnEarlierAnswerOfAnyNode` in `tests/query/query_service_test.cc`.
- **Cost:** an open query needs its feeds' leaders, and is evaluated on demand while other clients read ahead of the frontier, as the benchmark's seal probes do. In one pair of runs on four shared cores (3 nodes, 4 feeds, 30 million packets/s), its median went from 3 to 34 ms, 2 of 1,826 were refused, and the CPU time went from 82 to 105 ns per packet. Other load differed between the runs.
