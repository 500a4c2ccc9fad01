# Exactly-once ingest with frames in flight

## Problem

A frame's bytes depend on its valid offset, so it is built for one position in one log. Collectors
need several frames in flight and want to free raw headers at once. HTTP clients may send the same
batches through different nodes, grouped differently.

## Ordering and retries

These options were compared by reasoning; only the chosen ones were built.

| Option | Outcome |
|---|---|
| One ordered connection; after an error, ask for the log's end and resend everything | Rejected. It needs a resynchronization state, an ordered queue behind parallel validation, and one connection per feed. |
| Each frame retries by itself; the leader holds early frames until their predecessor arrives | Chosen for collectors. A failover is only a retry, and digests classify the frames that had committed. |
| One pipeline class for collectors and HTTP | Rejected. A collector never rebuilds a frame, whereas a node must when another client commits part of its group. |
| One frame in flight per HTTP connection; arrivals share the next | Chosen for HTTP. No valid count is needed in advance, and groups grow with load. |
| A table of recent digests on the leader | Not built. Duplicates are rare, and the log already caches recent records. |

Independent retries have a trap: frame 2 could land behind another writer's batch that has the range
of refused frame 1. One checkpoint bit, "the newest session wrote this record", prevents it.

A wrong guess: voiding only the queued batches after an HTTP refusal seemed enough. But a pipelined
successor whose body is still being read is not queued yet, and would commit. Voiding every successor
is wrong too, because a sequential client may correctly continue after a conflict. The second wrong
guess was a flag on each batch that said whether it was parsed before the earlier responses were sent.
The promise check found successors that were still in a TLS or socket buffer. Looking into those buffers
would only move the race to the network: a late successor and a deliberate continuation are the same bytes.

So a failure now voids the feed's batches for the rest of the connection, and the node closes it.
A sequential client continues on a new connection, which costs one handshake per failure. The test
splits the successor at every byte and sends the remainder after it has read the refusal.

## Frame size

`bench reference --nodes 3 --feeds 2 --rate 40M --duration 7s --analysts 0 --checks 0`, three
alternating runs each, on 32 cores shared at a load average near 55:

| Frame ends at | Bytes per packet per copy | Median acknowledgement, ms | Total CPU, ns per packet |
|---|---|---|---|
| 2^20 | 0.740, 0.740, 0.738 | 90, 72, 84 | 88, 77, 92 |
| 2^21 | 0.715, 0.716, 0.715 | 155, 160, 134 | 84, 98, 88 |
| 2^22 | 0.705, 0.705, 0.705 | 215, 294, 294 | 79, 108, 106 |

The CPU figures are noise: the generator alone varied from 4.3 to 7.2 ns. 2^21 was chosen for 3% fewer
bytes and half the syncs. 2^22 saves 1% more and uses too much of a collector's 2 s buffer.

## What "the same file" means

| Identity | Fault |
|---|---|
| The path | A rotated file under the old name loses its first packets, and a renamed one counts twice. |
| A hash of the first bytes | Files with a common beginning lose packets, and a short file changes identity as it grows. |
| Only the feed's last input | Repeating a script that sends several files counts them twice. |
| Path or inode, confirmed by a digest of all committed headers | `gzip` changes both, so a compressed file counted again. |
| Equal headers under any name | Two short `.hdr` files can be equal and hold different packets, which would be lost. |
| Also the path without `.gz`, or a capture's first timestamp, confirmed by that digest (chosen) | Resuming rereads the committed prefix, which pcap and gzip need anyway. |

With those aliases several files can share one, such as `a.hdr.gz` and its rotated successor `a.hdr`.
The leader used to return only the newest match, which would hide the right one. It now returns up to 64
per alias, and the collector resumes at the last that the file confirms.

The first version did that for every file, and a review showed it losing packets: a new capture under a
reused path was resumed if its headers began like any of the 64. Now every alias includes the timestamp,
and an uncompressed `.hdr` file gets only the newest match.

Checkpoints list 16 inputs and link to the previous list, so an append never reads the log and the
number of files is unlimited. Opening a file reads one record per 16 earlier files, once per epoch.
