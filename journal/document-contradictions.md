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
| 11 | `drained` while needed | [Fixed](bugs/bug-k1-drained-while-needed.md) (run) | Already consistent |
| 12 | Every repeat is a duplicate | After retention and a restart it gets 409, and counts once (run) | New known issue |
| 13 | `index=latest` against `at=now` | Both select from one monotonic prefix; `latest` takes the slowest selected feed's index (run) | `monotonic_prefixes` states the rule that the checker applies |
| 14 | Peaks cover every packet | A skipped interval is counted, so the answer is not marked complete | Stated beside both claims |
| 15 | Slow input within 300 ms | Checksums and comparisons come first | Stated beside the claim |
| 16 | Loopback without a token | Reveal, anonymize, audit and credentials get 401 (run) | http-api.md corrected |
| 17 | `disk_reserve` | At most an eighth of the file system | configuration.md corrected |
| 18 | A slow node is relieved in 2 s | Not if two of eight are slow (run) | New known issue |

No fix was tried for the three new known issues. In 3, the bytes equal those of a grown copy, which must resume. In 12, an acknowledgement without the
deleted digest could confirm other content that was never saved. In 18, the exemptions keep the nodes of a busy cluster from losing their roles in turn.

## Independent review

Another reviewer (a model) compared 5, 13, 14 and 15, and all changes of guarantees.md since 0.2.0, with the promises of that release. All four resolutions had
narrowed a claim. The claims are restored, and `tests/known_issues/test_conflicting_promises.py` shows each violation. No other promise of guarantees.md had become weaker.

| | Narrowed by | Why the product is unchanged |
|---|---|---|
| 5 | Defining a failed `fsync` as lasting until the restart, which exempted it from `recovery` | A later `fsync` can succeed although the kernel has discarded the pages. |
| 13 | Promising a monotonic prefix instead of monotonic answers | `index=latest` is also promised to be the newest index that all selected feeds have sealed. |
| 14 | Counting a skipped interval as not missed | Packet counts of an interval with two rates in one feed are not exact. |
| 15 | Stating the waits as part of the promise | Sending earlier could count corrupt or repeated packets. |

Three changed tests had lost strictness:

| Test | Lost | Restored |
|---|---|---|
| Interrupted repair | Its limit of 15 s | As a case that needs `TRAFMAT_SLOW_TESTS=1`, as the original did. It passes. A stop before the first write is a separate expected failure. |
| Restart of an added etcd member | The order in which the peer starts first | As a case of the test with a stored addition, which passes, and of the expected failure without one |
| SIGTERM to a follower in an outage | Its run in CI | As a case in which the follower is paused until the node is back. The original case still needs `TRAFMAT_SLOW_TESTS=1`. Both pass. |
