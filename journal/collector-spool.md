# Buffering and spooling in the collector

## Problem

Release 0.1.0 read nothing until its session opened, charged 9 bytes for a header that is encoded in
0.7, and had no spool. Its 576 MiB lasted 2 s at 31M packets/s.

## Before the position is known

A frame is cut into level-17 slices by its valid offset, which only the session tells.

| Option | Bytes per packet | Verdict |
|---|---|---|
| Raw headers | 9 | 2 s, and cannot be spooled |
| Frames at a guessed position, decoded and rebuilt if it was wrong | 0.64 | Not built: a frame forgets the order within a slice, so the rebuilt windows would hold other packets. |
| The same, counting them as lost if it was wrong | 0.64 | Not built: there is nothing to guess from at a first start. |
| **A dictionary of anonymized links, and one code per header under Zstandard** | 2.77 (scan: 8.0) | Keeps the order |

The packed form is turned into a frame when it is sent. The frame builder takes real addresses, so the
links are revealed first, in 32 batched passes: 77 ns per backbone packet, or 50M packets/s on four
threads, and 600 ns per scan packet. A builder that accepts pseudonyms would remove most of that; it was
not worth a second entry to the codec for a path that runs only when a collector starts in an outage.
Spooled frames are delivered at 2.7 ns per packet. (100M generated headers, AMD EPYC, one run each,
after SIGKILL; all 100,502,513 were recovered.)

## When to write

Writing every frame before sending it costs 20 MB/s of disk per feed for data that is acknowledged
milliseconds later. Frames are instead written once they are 500 ms old, in order. A crash then loses
under a second, which the next live collector states as a loss of unknown size in any case.

There is no default directory outside the package. One derived from the user and the key would replay
an old trial's frames into a new cluster with the same key.

## Exactly once

Resending and relying on the duplicate rule fails for packed groups, whose position is not on disk. The
spool is therefore a resumable input like a file: its random id is the alias, and (run, index) is the
cursor. The session's answer tells which files are committed, so deletion need not be durable.

Frames whose position another writer has taken count as lost. Rebuilding them has the order problem above.

## Mistake

After a damaged file, later frames waited in the sender for a predecessor that never came, and kept the
directory locked. `SpoolTest.DamagedFrameIsNeverSentAndCountsAsLost` found it. Frames now enter the sender
in order.

## Cost on the hot path

100M headers with `--threads 4`, old and new alternately, four runs each on a shared machine. User CPU
seconds:

| Input | Before | After |
|---|---|---|
| File | 1.06 to 1.25 | 1.12 to 1.17 |
| Pipe | 1.04 to 1.23 | 1.10 to 1.20 |

The packed form, the run markers and the cursors in the log were later replaced; see [stream-spool.md](stream-spool.md).
