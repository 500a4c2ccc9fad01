# The 16 contradictions in the documents of 0.4.0

A reader (a model) listed them with the promises. Each was compared with today's code and documents.

| | Subject | Resolution |
|---|---|---|
| 1 | A paused node is left in 1 s or 45 s | Both are true of different cases, and the Python guide now says so. The commands now probe as quickly for every method, and within a body. |
| 2 | 410 or 500 for an accepted loss | Already resolved: 410 on every endpoint. The case beyond 128 ranges is a known issue. |
| 3 | Which peaks are exact | All but those of prefixes and bytes, which state `max_error`. The guarantee and the specification now say that. Exact ones would take [eight more passes](rollups.md). |
| 4 | Standbys answer, or queries wait for a rebuild | Standbys answer from the layers that they have. The fault model now says so. |
| 5 | Two of seven nodes may be lost, but two copies can suffice | Not resolved in the README, which omits the fault model's condition. Two copies are accepted only while fewer than three nodes take one. |
| 6 | When a credential change applies | Already resolved: a revocation waits for a cut-off node's lease. |
| 7 | What makes a node exit | An older etcd does too, because running on could lose data. `no_crashes` now names it. |
| 8 | `collect` sends only with a proof | The sentence now links its two exceptions. [No rule](undecidable-defaults.md) removes them. |
| 9 | A crashed pipe is always one unknown loss | Not if it never reached the cluster or a spool, since nothing can record it. The guarantee now says so. |
| 10 | No real address on a disk | Audit records and the ledger have encrypted ones. The guide now says so. |
| 11 | A restored directory is refused, or resumes | Different cases: a copy is refused, and a rollback to identical bytes is a known issue. The runbook has both. |
| 12 | Headers and roles of labels and backups | The code needs the admin headers and a token, and lists labels for any role. Both references now agree with it. |
| 13 | Audit copies in a cluster of one | One copy, and the list is complete without an unreachable node. The guide and the specification now say so. |
| 14 | Scrapes every 45 s or 60 s | 45 s, also in the rules' comment. |
| 15 | The window of a skipped packet | It is in no matrix, and is counted with the next valid packet. Reports now do that too. |
| 16 | A scan's bytes; the size of a batch | Five times, as in the sizing guide; not measured again. The batch rules now give the limit with lengths and ports. |
