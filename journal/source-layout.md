# The layout of the tree

## Problem

`src/` had 21 directories side by side. `query/` had 76 files and `block/` 66, without subdirectories, and `tests/system` over 100. The
collector's writer shared a library with the HTTP client, and linked the ingest service. The benchmark was a layer of the server. In the
journal, 472 bug notes hid the decisions.

## Decision

One script moved the files and rewrote includes, links and imports (24ff88fc), before any other work branched off.

| Before | After |
|---|---|
| `cluster/`, with `etcd/` and `liveness/` | `control/`, with `metadata/` and `membership/` |
| `storage/`, `log/`, `part/` | `storage/files/`, `storage/log/`, `storage/parts/` |
| `tile/`, with `layers/` | `layers/`, with `cascade/` |
| `evaluate/`, `explore/` | `query/execute/`, `query/explore/` |
| `query/*` | `query/select/`, `publish/`, `history/`, `summary/` |
| `block/*` | `block/aggregation/`, `codec/`, `extraction/`, `frame/` |
| `client/`, except the API client | `collector/writer/` |
| The part of `ingest/` that collectors use | `feed_protocol/` |
| `workload/` | `bench/workload/` |
| `tests/DIRECTORY`, `tests/system/*` | `tests/unit/DIRECTORY`, `tests/system/AREA/` |
| `Priority::kSeal`, `WindowArchiver` | `Priority::kMerge`, `SummaryMaterializer` |

## Departures from the review's proposal

These were decided by reading the includes; nothing was measured.

- **`capture/` stays outside `collector/`.** `ingest/` uses its check that an HTTP body is no capture file, and `analyze` its readers.
- **`server/deployment/` stays in `server/`.** The node reads its port layout and etcd settings, and it reads the node's configuration.
- **One library per top-level directory.** The build therefore no longer enforces the order of `files/`, `log/` and `parts/`. `feed_protocol/`
  links `storage/`, because a collector writes parts.
- **"Contender" was not renamed to "candidate".** I ran that rename and undid it: a sketch already has candidates, the addresses that it counts
  exactly, and a contender can be a whole bucket. One function would have used the word for both.
- **"Publisher" and "audit" stay,** because `status`, metrics and the manual show them, and a second name in the code would not help.
