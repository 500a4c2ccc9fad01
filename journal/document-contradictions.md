# Contradictions between the documents of 0.2.0

A review (a model) listed 18. Another compared each with the current code; "run" marks those that it also tried.

| | Subject | Today | Outcome |
|---|---|---|---|
| 1 | A batch may exceed `memory_limit` | It reserves memory; small nodes can still exceed the limit | Exemption removed; already a known issue |
| 2 | Tunnels are out of scope | `--decapsulate` opens them | README corrected |
| 3 | Never lost or counted twice | The losses in the runbook are outside the fault model. Some inputs are undecidable. | README names `.hdr` copies. New known issue for a capture of one burst (run). |
| 4 | Frames survive two losses | Once the manifest has its third copy; one loss at the acknowledgement | data-path.md completed |
| 5 | `recovery` with one faulty node | A collector's frames are forwarded (run). Rebuilds delay queries. A failed `fsync` lasts until a restart. | Caveat removed; already a known issue; reason stated |
| 6 | `seal_latency` under overload | Ingest is held back, but a window can be late | Already a known issue; 24 s added to performance.md |
| 7 | Costly analysts delay nobody | They can | Already a known issue; linked |
| 8 | The packaged unit without a key | It warns, spools nothing and collects (run) | Both pages corrected |
| 9 | Who anonymizes | The receiving node | input.md corrected |
| 10 | RPC with 0.1.0 | Refused | Already consistent |
| 11 | `drained` while needed | [Fixed](bug-k1-drained-while-needed.md) (run) | Already consistent |
| 12 | Every repeat is a duplicate | After retention and a restart it gets 409, and counts once (run) | New known issue |
| 13 | `index=latest` against `at=now` | Both select from one monotonic prefix; `latest` takes the slowest selected feed's index (run) | `monotonic_prefixes` states the rule that the checker applies |
| 14 | Peaks cover every packet | A skipped interval is counted, so the answer is not marked complete | Stated beside both claims |
| 15 | Slow input within 300 ms | Checksums and comparisons come first | Stated beside the claim |
| 16 | Loopback without a token | Reveal, anonymize, audit and credentials get 401 (run) | http-api.md corrected |
| 17 | `disk_reserve` | At most an eighth of the file system | configuration.md corrected |
| 18 | A slow node is relieved in 2 s | Not if two of eight are slow (run) | New known issue |

No fix was tried for the three new known issues. In 3, the bytes equal those of a grown copy, which must resume. In 12, an acknowledgement without the
deleted digest could confirm other content that was never saved. In 18, the exemptions keep the nodes of a busy cluster from losing their roles in turn.
