# A shorter manual

## Problem

The manual had 50,487 words (`find docs -name '*.md' | xargs cat | wc -w` at 2030c8d1). Every bug fix had added its threshold or exception to a page, and word limits had
then compressed those into table cells that only a reader of the code could follow. The design pages alone had 18,015 words, and the architecture page still omitted
jobs, rollups, bytes, labels, cells and backups.

## Decision

A page says what its reader must do or may rely on, and a design page says how a mechanism works and why. Tuning constants stay in the code. `git show 2030c8d1:docs/PAGE` has the long text.

| Change | Words before | After |
|---|---|---|
| Byte layouts moved to the headers that implement them | 3,090 | 530 |
| The other design pages lost their thresholds, and their metrics went to one reference page | 14,925 | 4,940 |
| Analysts' pages refer to `openapi.yaml` for response headers and examples | 8,600 | 4,500 |
| Operators' pages, with the forced takeover added to the runbook | 10,400 | 6,600 |
| Reference pages; the promises and the fault model are unchanged | 10,240 | 8,990 |

| Option | Verdict |
|---|---|
| Merge the design pages into three or four | Not done: source comments and the changelog name the pages, and a comment in `src/protocol` recompiles everything. |
| Put the layouts into `frame.h` and `manifest.h` | Not done: 87 and 38 objects include them, against 3 for `frame_tables.h`. |
| Shorten the promises or the runbook's steps | Rejected: each clause is a condition that a checker or a test exercises. |

A script listed every backquoted name and flag that had disappeared, and compared the metrics page with a running cluster. The old manual lacked several dozen metrics, the Python client's label methods,
and `undrain-node`. My first draft said that `init` prints the etcd hosts, which it does not; running the examples showed that.

## Reasons that only the manual had

| Bug of etcd | Fixed in | What trafmat does about it |
|---|---|---|
| A member processes Raft messages for another member id | 3.4.32 | `--join` waits until no answering member lists the old id |
| Defragmentation during a snapshot corrupts the database | 3.4.38 | The runbook defragments only stopped members |
| A member that was paused returns a stale read | 3.4.42 | A node reads through the Raft log when it starts, and whenever etcd seems older than its disk |

These undecidable cases complete [undecidable-defaults](undecidable-defaults.md). In each, both histories give the collector the same bytes and the same ledger.

| One history | The other | Default |
|---|---|---|
| `.hdr` bytes were repeated or overwritten. | New packets have those headers. | Refused |
| An input that the ledger lacks, as of an earlier release, was this capture. | It was another one of that period. | Refused |
| After a crash, the producer of a `.hdr` pipe skipped the unacknowledged headers. | It resumed exactly. | An unknown loss |
| A file that was deleted unread had new packets. | It had none. | A loss or unobserved time |
| A capture has earlier timestamps and later sequence numbers, because the clock was set back and samples were lost. | It is from before a restart of the exporter. | A loss |
| A data source's sequence and `drops` jump, because the agent dropped samples. | A second sampler has begun, and the first is idle. | A loss |
| A new file repeats an HTTP batch or a file of 0.1.0, neither of which stored its capture times. | It follows them, with the same addresses. | Sent |

The extrapolation of live capture to 31 million packets/s rests on 0.6 to 0.7 µs per packet for the kernel's copy, 25 to 28 ns for the reading thread, and 13 to 18 ns for the other threads.
A packet takes about 190 bytes of a ring, so 256 MiB last 45 ms. The rates were measured before frames were built on a second thread, which left the total CPU time about equal.

## A newcomer's trial

A model that had not seen the project deployed five nodes with TLS at the first attempt, and traced a generated DNS amplification to the exact packets, bytes and ports. It needed three pages beyond the README and the architecture page:
deployment, bytes and ports, and drill-down. It named four of five directories correctly, two of those with doubts, and chose `control/placement` for the zones of parity parts, which are in `storage/parts`.
The architecture page now names those three, and the deployment page has what it missed: a `curl` example, `simulate` with tokens, and that `init` creates no `reveal` credential. The trial was not repeated.
