# Recognizing packets that a feed already has

## Problem

Release 0.1.0 identified a file by the raw bits of its first timestamp, and never identified a pipe. A
capture and its `editcap` pcapng and nanosecond copies were counted three times, and
`zstd -dc a.pcap.zst | collect -` twice after a crash. A committed packet cannot be removed, so both a
double count and a wrongly skipped packet are permanent.

## Options

| Option | Why not |
|---|---|
| Keep the feed's newest timestamp, and skip everything older | Silently drops a backfill, a second tap, and the first packets of a rotated file whose queues interleave. |
| Keep time ranges, and skip packets inside them | Still drops a second tap. Timestamps alone prove nothing: every generated field input begins at the same microsecond. |
| Only normalize the first timestamp | Fixes the reported copies, but not `cat a b`, nor overlapping exports from a packet recorder. |
| A filter of all committed packets | Bytes per packet in the log, where a frame takes 0.7. |
| **Timestamps select candidates, and digests confirm** | Chosen. |

The cursor in each log record stays within its 64 bytes. Version 2 gives up half of the whole-input
digest for the first and last timestamp, and for digests of the last 2 and 32 packets. An earlier input
is then confirmed from either end: from its start by the whole digest, or at its end by the tail. Only an
input that reaches neither end cannot be decided. That is refused, naming `--replay`, because a refusal
is the one outcome that can be corrected. The leader needed no new logic: all captures share one alias.

## What went wrong

- Refusing every input inside an earlier time range failed on the public captures. `mpls-vlan.pcap` has
  47 packets that span ten years, and refused everything in between. A range now counts only with a
  packet per minute, and with more packets than the new input.
- Looking for an earlier input's tail waited for 1 s of later packets, to allow for reordering. A rotated
  file that begins in its predecessor's last microsecond then stalled `--follow` until more traffic came.
  Without a strictly older packet there is now no wait.
- A one-packet tail was rejected on paper: at 31M packets/s the same link in the same microsecond on both
  sides of a rotation is likely, and would drop real packets.
- Two of the reference captures turned out to be one: `truncated-last-packet.pcap` has the first 99
  packets of `nanosecond.pcap`. The test that sent both to one feed had asserted the double count.
- The new decoders change the headers of some packets, and so the digests that 0.1.0 recorded. A version 1
  cursor with the same first timestamp and header therefore resumes by count, with a warning. That is not possible for
  sFlow, where reassembly changes the count.

A pipe cannot be read twice, so up to 2^22 headers are held while they are compared. Beyond that they are
dropped as presumably committed, and a mismatch is an error. Holding all would take 17 bytes per packet.

Each file has its own session, because cursors are looked up when one opens. A follower would then take
its feed back from a newer collector at the next file, so a later session states where it expects the
feed to end.

## Checked

On a local cluster, with a public capture of 15,721 packets: the first 5,000 as pcap, then packets 4,000
to the end as pcapng, then whole pcap, pcapng and nanosecond copies added 5,000, 10,721, 0, 0 and 0. A
piped collector killed after 4,999,999 of 8,388,608 packets added the other 3,388,609 when repeated.
