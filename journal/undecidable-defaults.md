# Defaults for undecidable inputs

## Problem

The input ledger took more than 2w+1 equal keys in a common period for proof that the feed has those packets. Two interfaces can capture one packet
in one microsecond, and classic pcap does not name them. Three rotations that 0.3.0 counted whole (400 of 400 packets) gave 300, 200 and 300, with exit code 0 and no loss.

## Decision

Equal keys of an unnamed interface are no proof if the captures show that they may have several interfaces: either input steps back in time by over 1 ms,
or the ends of recent captures or the compared records repeat a key (w > 0). Such packets are refused, and the message names the cause. A running capture discards them with a stated loss.
Whole earlier inputs are still recognized by their chains, and shorter versions by their prefixes.

| Option | Verdict |
|---|---|
| Send them in one directory, as 0.3.0 did for floods | The rotation `lagging_by_one_file` has exactly the bytes of the test `truncated_flood_after_later_packets`, which expected the other count. Sending would count any number of packets twice. |
| Infer each key's multiplicity from the captures, and send up to that many | Interfaces can share only part of their traffic. Not built. |
| Refuse every overlap of unnamed interfaces | Overlapping exports of an ordinary capture are exact today, and would all need an option. |
| Any backward step as evidence | The queues of one interface reorder packets by microseconds. |

The refusal is not of ordinary use: dumpcap 4.0 writes pcapng for two interfaces even with `-P` (I ran it), so such files come from a conversion.
The cost is that an overlapping export of a mirror port or of a capture with a clock step needs `--overlap skip`, which counts it exactly.

## Why the other defaults stay

A rule sees only the input's bytes, its file's identity and the ledger. In each row below, these are equal for ordinary use and for another history that needs a different count.
So every rule treats both alike, and refusing the one or stating a loss for it does that to the ordinary use as well.

| Ordinary use | The history with the same observations | Default, and its worst error |
|---|---|---|
| A mirror port delivers a packet twice, and the file rotates in between. The first such pair of a feed can be at a rotation, so w = 0 does not exclude it. | An export in that directory repeats the last packet. | Sent: 2w+1 packets for each interface, in `ambiguous_packets` |
| A file of one packet is converted, or renamed and compressed. | The next file has only an identical packet, and no recent capture repeats one. | Left out: one packet |
| A capture is copied, grows under another name, or is concatenated with others, in any order. | A file has only interface A, and the next one has the same packets of B, consecutively, without names. | Left out: that file's packets |
| An export overlaps an ordered capture that repeats no packet; a partial upload has the beginning of a file. | Interface B continues where a file of only A ended or began, and nothing before the end of the comparison has a step or a repetition. | Left out: the overlap |
| Periodic traffic repeats its headers later; a second tap sees other addresses; `dumpcap -i lo -i any` has the same packets on two interfaces. | A copy has shifted timestamps, rewritten addresses or renamed interfaces. | Sent: that copy. Detecting a shift would need every key of every input without its time, and would refuse a replayed test load. |
| `tee` saved all of a pipe whose collector crashed. | The copy lacks the last packets that the collector read and did not commit. Nothing durable has them. | No loss; the next live input states their time as unobserved |
| The first collector of a feed starts. | An earlier one read packets and crashed, without a leader or a spool, and so stored nothing. | No loss. In a feed with packets, the time is unobserved. |

The manual's remaining rows are refusals or stated losses. [evicted-inputs](evicted-inputs.md) and [in-place-uploads](in-place-uploads.md) have the proofs for their limits.
