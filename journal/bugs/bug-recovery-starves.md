# A rebuild got the least processor time, and lateness created further rebuilds

Found by an independent tester (a model), and by a review of the code.

- **Symptom.** Small nodes left open level 27 unanswered long after a restart. At 2 billion packets/s, successors dropped thousands of deliveries per second, and their rebuilds took over 30 s.
- **Cause.** One thread ran the whole tile service. A rebuild was background work, and then one analyst among all. Late deliveries were dropped or given up, and then scanned. Cancelled queries stayed in the queues.
- **Fix.** See [tile-loops.md](../tile-loops.md), which also names the tests.
- **Cost.** Up to five more threads, 0.3 to 0.7 ns per packet at a low rate, and up to 2.5% of the budget for the inputs of merges. A rebuilding owner can now slow ingest, once a leader's queues are full.
