# From an input's bytes to a commit

## Problem

In 0.3.0 an input opened as a stream of decoded headers, and its cursor counted headers. Identity therefore depended on
`--decapsulate` and `--mtu`. Cursors stored "decoding steps", a pipe needed a rewinder to be decoded twice, and a
concatenation or an overlap under other options was refused. A sample capture was decoded before the feed's exporter
state was known, and needed a history to undo that. Each file also had a session of its own, so a directory cost a few
round trips and syncs per file.

## Decision

An input opens as a `RecordSource`. Offsets count its records. `InputSender` passes their keys to `Admission`, and only
then decodes the records that are sent. `analyze` uses the same sources and decoders. The rewinder, the read-ahead buffer
and the decoding steps are deleted.

| Question | Choice | Rejected |
|---|---|---|
| How does a growing file return control? | The byte source fails with a retryable code, which becomes an idle batch. Every layer above it had to become restartable. | A callback from inside the read: the sender would be re-entered, and a simulation could not step it. |
| Where do undecided records wait? | Compact copies, up to 32 MiB for a file and 256 MiB for a stream. Beyond that the oldest are dropped. A skip by an entry's chain needs no records, because the entry has their totals. Otherwise a file is opened again, and a stream is refused. | A second reader that always lags: it would decompress every resumed file twice. |
| How do recorded drops count once? | The entry stores their sum. A resumed input states only the excess, and that credit ends at the entry's last record. | One running total per input: the drops of an earlier capture would cancel those of a later one in a concatenation. |
| Where is the loss of a merged packet? | Before it, in the same commit. | After it, as in 0.3.0: that needs a second commit, and a crash between the two loses the loss. |
| When does a sample file get its entry? | With its first header or loss. | At its first record: a file that is refused for a missing `--ipfix-sampling-rate` would be skipped by the rerun that has the option. |
| Is an unchanged file always skipped? | Only with the same `--input-format`. | By identity alone: sFlow that was first collected as plain packets could never be collected as samples. |
| What is a directory's watermark while it is collected? | Just below the least change time of the files that remain, committed with each file's last frame. | The listing time, at the end: a crash would lose it, and a last commit without packets needs a carrier header. |

## Speed

The target was at most 10% slower than 0.3.0. All runs: four cores shared with a one-node cluster, files in tmpfs,
64-byte packets, a fresh feed per run, old and new alternating. The machine had a load average of 18 to 38 on 32
cores, so single runs vary by up to half. Seconds are the median, and the range of wall time.

| Input | Runs | 0.3.0 wall | CPU | Ledger wall | CPU |
|---|---|---|---|---|---|
| pcap, 2^25 packets | 7 | 1.42 (1.25 to 1.60) | 1.72 | 1.50 (1.40 to 1.55) | 1.80 |
| gzip, 2^24 | 7 | 2.64 (2.45 to 2.89) | 2.80 | 2.52 (2.30 to 2.91) | 3.19 |
| zstd, 2^24 | 7 | 1.58 (1.50 to 2.39) | 1.75 | 1.56 (1.32 to 1.75) | 2.46 |
| `.hdr`, 2^26 | 7 | 0.72 (0.64 to 0.91) | 1.35 | 0.76 (0.71 to 0.80) | 1.25 |
| pcap through a pipe, 2^25 | 5 | 2.86 (2.81 to 3.00) | 2.81 | 2.01 (1.93 to 2.23) | 3.05 |
| 4,000 files of 1,000 packets | 3 | 28.8 (24.3 to 33.7) | 15.3 | 2.28 (2.24 to 2.65) | 2.39 |
| Their rerun | 3 | 23.8 (23.4 to 30.2) | 11.8 | 0.71 (0.67 to 0.78) | 0.70 |
| Rerun of the pcap | 3 | 1.20 (1.10 to 1.29) | 1.19 | 0.05 (0.04 to 0.06) | 0.04 |

Wall time met the target. CPU time of compressed files missed it: 14% more for gzip and 41% for zstd in these runs,
and 17% and 3% in an earlier series of seven. Removing a thread fixed that, as described below.

A compressed file must be verified before anything is sent, so its records are cached. 0.3.0 cached 17 bytes per packet: the
header and the timestamp. The cache now has to hold undecoded records.

| Step, on the zstd file | Peak memory (0.3.0: 405 MiB) | Median wall time against 0.3.0 |
|---|---|---|
| 25 bytes per plain packet: a tag, a time difference and the IPv4 header | 601 MiB | +48% |
| 20 bytes: the time difference replaces the time to live and the checksum | 518 MiB | +31% |
| One arena. A batch was 65,584 bytes, which jemalloc rounds up to 80 KiB. | 441 MiB | +10% |
| A thread faults in the arena's next block, and `Admission`'s loops are vectorized | 445 MiB | -1% |

I expected the extra passes over the records to dominate. The profile showed the clearing of fresh pages instead: 6% to
29% of all samples, differing between runs, in 0.3.0 too. The thread hides that time but does not save it, and the CPU
figures suggest that it adds some. The passes themselves (copy, expansion, keys, ranges, chain) took about 13% more samples than 0.3.0's, relative to zstd's.
Not built: caching keys and headers instead of records, which would save about half of that, but needs a second
kind of batch for merged packets and samples.

The thread was later removed. These are medians of 16 runs in rotating order, with 2^24 packets:

| Input | Version | CPU (range) | System time | Wall |
|---|---|---|---|---|
| gzip | 0.3.0 | 2.07 (1.56 to 2.45) | 0.40 | 1.91 |
| | With the thread | 2.43 (1.89 to 2.87) | 0.65 | 1.86 |
| | Without | 2.10 (1.76 to 2.76) | 0.40 | 1.93 |
| zstd | 0.3.0 | 2.03 (1.43 to 2.44) | 0.48 | 1.87 |
| | With the thread | 2.18 (1.46 to 2.85) | 0.57 | 1.74 |
| | Without | 2.12 (1.58 to 2.67) | 0.46 | 1.91 |

The thread saved 4 to 9% of the wall time, and cost 3 to 16% of the CPU time. A second series of 16 without it gave 2.06 s of CPU time
against 0.3.0's 2.36 for gzip, and 1.50 against 1.58 for zstd. One series of 11 at a load average of 40 disagreed for zstd: 1.94 without
the thread, 1.76 with it, and 1.57 for 0.3.0. User time varies less, and was 2 to 9% above 0.3.0's in the two longer series.
Prefetching in the expansion, `memcpy` into the arena and a local pointer in the copy loop gained nothing together: user-space samples
were 1.71 times those of libzstd, against 1.69 without them and 1.62 for 0.3.0 (medians of 7). They were not kept.

A pipe was first 25% slower, with 40% more CPU time. The reader thread and the sender each woke up for every 64 KiB.
Enlarging the pipe to 1 MiB made it 30% faster than 0.3.0. The cost: a collector that is behind its producer leaves up to 1 MiB
unread when it ends, instead of 64 KiB.

### The reading thread on an uncompressed pcap

An idle machine showed that the target was missed. For 2^25 raw-IP packets of 64 bytes (4 per microsecond, Zipf links), `collect` took
1.00 s of wall time and 1.44 s of CPU time, against 0.3.0's 0.85 s and 1.24 s (medians of nine runs each, in three alternating rounds).
That is about 5 ns per packet, on the reading thread.

The other figures are for 2^24 packets, at a load average of up to 40 on 32 cores. One profile of each version, in ns per packet:

| Function | 0.3.0 | Ledger |
|---|---|---|
| The kernel's copy | 4.8 | 6.6 |
| `parse_plain_records` | 4.9 | 6.6 |
| `decode_packets` | 3.5 | 3.7 |
| `compute_record_keys` | | 4.4 |
| `sum_hashes`, `compute_bounds`, the copy of the last keys | | 1.0, 0.9, 0.4 |
| Initializing the header vector in `resize` | below 0.3 | 1.5 |
| `submit_batch` (now with the status counts) | 0.6 | 1.2 |
| `add_timestamps`, `read_headers` | 1.0, 0.6 | |

The first two rows are probably noise: later profiles of one binary gave 4.7 to 6.5 for the parser. I suspected `WriterSink`'s copy of
held headers, but all of `memmove` was 0.5 ns in both versions. Three changes were built together; each one's gain is that of its own
function, as the median of three alternating profiles:

| Change | Function | Raw IP | Ethernet |
|---|---|---|---|
| `InputSender` passes the previous header vector to the decoder, instead of an empty one | `resize` | 1.2 to 0 | 0.9 to 0 |
| One loop per link layer, without a call in it (`visit_plain_packets`) | Keys | 4.4 to 3.5 | 4.6 to 4.2 |
| | Decoder | 3.5 to 2.9 | 3.8 to 3.6 |
| The status count loop is unrolled by 8 | Status counts | 0.6 to 0.3 | 0.5 to 0.3 |

The sums are 3.0 and 1.7 ns. An earlier raw-IP series, during a build, showed no gain in the keys or the decoder.
Whole runs show less for raw IP. Seconds are medians of 30 runs in alternating order:

| Input | Version | User time (range) | CPU | Wall |
|---|---|---|---|---|
| Raw IP | 0.3.0 | 0.36 (0.21 to 0.49) | 0.53 | 0.48 |
| | Before | 0.44 (0.32 to 0.53) | 0.59 | 0.49 |
| | After | 0.41 (0.29 to 0.51) | 0.58 | 0.45 |
| Ethernet | 0.3.0 | 0.37 (0.24 to 0.50) | 0.59 | 0.52 |
| | Before | 0.50 (0.41 to 0.59) | 0.65 | 0.54 |
| | After | 0.45 (0.39 to 0.56) | 0.59 | 0.47 |

The paired gain in user time was 1.5 ns per packet for raw IP and 3.0 for Ethernet, with standard errors of 0.6 and 0.8. Shorter series
on four cores were worse: in 15 runs, user time went from 0.43 to 0.42 for raw IP and from 0.46 to 0.48 for Ethernet (0.3.0: 0.42 for both),
and in 7 runs from 0.45 to 0.47 for Ethernet. The idle-machine comparison has not been repeated, so the target is not shown to be met.

The cost: `decode_records` of a format without samples must replace the batch's headers, and each packet that is not plain has a few more
comparisons (not measured). Not tried: `InputSummary` computes each key's bounds twice (about 0.4 ns), and computing the keys in the
parser's loop would save one pass over the packets.
