# Tests that failed under sanitizers, three of them only because the build is slow

Found by a model, in the sanitizer runs before 0.5.0. No product code was at fault, and none changed.

| Test | Cause | Fix |
|---|---|---|
| `AllocationTest` | It replaces `operator new` only without a sanitizer. With one, two functions were unused, so `make test PRESET=asan` did not compile; then it compared a count of zero bytes with the reservations. | With a sanitizer the jobs run without the comparison. The release build's checks are unchanged. |
| `test_command_synchronizes_its_output_before_its_cursor` | LeakSanitizer cannot run under `strace`. | `STRACE_COMMAND` disables it for the traced process. |
| `QueriesOfAllNodesShareTheCallsToManyLeaders` | A query that the relay has not answered within 0.5 s calls the leaders itself. When all did, there were 4,540 calls, against a limit of 4,500. | The round repeats until one meets the same limit. Without the relay (`kMaxDirectQueryCount` of 80) it fails. |
| `ReadForAnotherNodeReservesOnlyItsResponse` | The first segment ended after four records, presumably for a slow member. That is one entry of its index, so the response's estimate equalled the segment's. | It reads a segment that has six records. Without the limit in `serve_read` it fails. |
| `test_backup_that_spans_a_rollback_has_only_the_new_history` | The test's proxy forwarded `/healthz` to the cluster that it was restoring. If that took about 6 s, the client repeated its first request, and never saw the old history. | The proxy answers `/healthz` itself. |

The last three could also have failed in a release build on a busy machine.

`backup_fuzzer` was outdated too: it required every manifest to parse, but one of a later feature version is refused by design. It now requires that refusal.
`test_smaller_node_refuses_an_earlier_table_that_exceeds_its_memory` counted the memory of the sanitizer. Like the other memory tests, it now checks the resident size only without one.

**Cost.** None: only tests changed.
