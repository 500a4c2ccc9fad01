# Spooling streams before they are decoded

## Problem

Up to 0.3.0, a collector decoded a stream at once, and spooled only frames. Decoding needs the feed: its cursors tell
which packets are new, and its exporter state has the IPFIX templates. During an outage the collector therefore guessed, and
repaired the guess later, with deferred cursors, an exporter cache, run markers, a presence socket and three kinds of
lookups with their own timeouts. `group_queue.cc` had 1,092 lines. Seven known issues came from it, such as first packets that waited
unspooled, duplicates from a replaced collector's spool, and `.hdr` pipes that crashed silently.

Now nothing is decoded before the ledger is loaded. Until then, and whenever the consumer falls 500 ms behind, a
`RecordQueue` compresses, encrypts and spools the undecoded records. The writer has one session and opaque updates.

## What a chunk holds

| Option | Bytes per backbone packet | Verdict |
|---|---|---|
| The pipe's bytes | The snapshot length | Not built: it spools payloads, and an interface has no such form. |
| Headers with anonymized links, as before | 2.77 | Revealing them for the frame builder costs 32 anonymizations per link. |
| **Headers with real links, under AES-GCM** (interface, `.hdr`) | 2.77 | The same capacity |
| **IPv4 headers and time differences, under Zstandard and AES-GCM** (capture) | 9.5 | The ledger's keys need the id and the time. The design estimated 15. |

50 million generated headers, piped into a collector without a node, three alternating runs on 4 cores of a busy host:

| | 0.3.0 | Now |
|---|---|---|
| Reading them | 1.55 to 1.78 s | 0.85 to 0.95 s |
| CPU time to deliver the spool | 3.7 to 4.3 s | 1.5 to 1.6 s |
| CPU time of the same pipe with a healthy node | 0.92 to 1.20 s | 1.21 to 1.25 s |
| Its wall time | 0.62 to 1.54 s | 0.67 to 0.83 s |

The healthy pipe pays for a copy into the queue and for the keys of its headers. A zero-copy handover was not built: the
reader could not continue while the consumer blocks, which is the case that the queue exists for.

A counter as the nonce would repeat in a copied directory. The nonce is random, and the key is derived for each stream.

## The cost of a second thread

`bench/capture/measure_capture.py`, three alternating runs of 3 s, CPU ns per packet of the collector:

| Senders (million packets/s) | 0.3.0 | First version | 0.3.0 again | With one timer |
|---|---|---|---|---|
| 1 (0.36) | 116 to 138 | 174 to 212 | 112 to 166 | 130 to 153 |
| 3 (1.05) | 76 to 79 | 80 to 95 | 71 to 73 | 69 to 75 |

I expected the copy to be the cost. It was polling: four idle threads woke every 20 ms. Now only the spooling thread has a
timer, of 100 ms. The reading thread, which limits a collector, fell from 41 to 44 ns to 32 to 37 ns with three senders.

A pipe that is faster than the cluster must not fill the queue, or a healthy collector would compress and spool everything. A
fixed limit would instead block `tcpdump` for as long as a backlog drains. So the reader gets half of what the consumer takes,
down to 8 MiB.

## Exactly once

The design classified a spooled frame by its entry's offset alone. That fails for a frame without records, such as one that
carries only kernel drops, for a damaged file, which has no offsets, and for old spools. `SpoolProgress` therefore keeps the old
run cursor, as ledger keys of its own, and adds the record offset of each stream. The entry is consulted only for frames that
this spool has not committed, and only if another collector has written since.

Wrong guesses, each found by a test or a review:

- *If the feed ends where a frame begins, nobody else has written.* That holds only for a run's first uncommitted frame. A copy
  of 200 packets moved the feed exactly to the position of the third frame, which was then sent without a comparison.
- *An entry with the frame's id is the same input.* The id comes from the first key, which a filtered copy shares. The prefix
  digests of both chains are compared now.
- *A frame after a discarded one can keep its entry.* The chain then claimed the discarded records, and the complete copy was
  skipped whole, leaving 200 of 300 packets. Such a frame gets an entry with only its period.
- *A copy that is read to its end closes the stream.* Not if the spool has later records: the stream is opened again.
- *A collector that is fenced before its session is covered by its successor's unobserved time.* Not on an empty feed, and not
  for a `.hdr` pipe. It reports its stream without a session, as 0.3.0 did.

## What got worse

- The intent precedes the first byte, so it cannot name the capture. If no packet of a crashed pipe reached the feed or the
  spool, its complete copy no longer cancels the loss. Writing the first key into the marker would fix the case with a spool,
  for a window of 500 ms; it was not worth another identity.
- Two collectors no longer find each other during an outage. The older one commits its packets, and the newer one omits that
  period, with a loss of unknown size where 0.3.0 had none.
- A sample that is repeated to a lower rate can exceed a frame. Its commit is then split, under a stream of its own that is open
  from the first part to the last. A crash between them is a stated loss, where 0.3.0 resumed.

## Fault test

A script ran 30 random sequences of four piped captures each, at up to 750,000 packets/s, with SIGKILL or SIGTERM for the
collector, SIGKILL for the node at random times, buffers of 2 or 576 MiB, and spools of 3 MiB or 16 GiB. In all 30, the feed
had one unknown loss for each killed collector, no packet was missing without a kill, and collecting the saved copies
afterward gave exactly the packets that were written.

## What an independent tester (a model) found

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| A refusal of the decoder deleted the spool | Only the delivery of an earlier run's chunks knew `needs_option`. | The stream stays open, and its chunks stay. | 1,510 of 7,001 samples | 7,001 |
| The same for IPFIX without a rate | Records advance the position while the decoder holds their samples, and a refusal drops those. | A refusal discards the updates that no frame has taken, as a crash would. | 1,010 of 7,000 | 7,000 |
| Spooled sFlow thinned the next interface | One `Resampler` served all inputs, and a chunk lacked `--sampling-rate`. | The chunk has the option, and each spooled stream resets the rate. | 5 of 4,820 packets | 4,810 of 4,810 |
| A blocked `tcpdump` dropped packets silently | Nothing recorded the pause. | It is unobserved time. | 0 s | 13.1 s in an outage of 15 s |
| The second run of a 0.3.0 socket was taken for a copy | All sockets had the capture alias 0. | That alias identifies no copy. | 150 of 300 samples | 300 |
| A restart on an interface raised the alert | Each of 32 rings waited for its own RCU grace period. | The rings open concurrently. | 1.07 to 1.17 s | 0.15 to 0.30 s |

A refusal keeps the spool only if the stream has a chunk file. Otherwise a healthy collector would spool the arbitrary part of a
pipe that it had read ahead, after a gap, and the saved copy could no longer resume it.

The tester proposed the liveness of a pipe, a first packet of the last minute, as the condition for stating its pauses. Then
`cat` of a large capture that was just saved would raise the alert, because the cluster is slower than `cat`. The condition is a
packet from after the collector's start, which no saved capture has. A capture host whose clock is behind only delays the
statement, unless the pipe ends within that offset of its start. The pause is an upper bound, because the capture's own buffer covers its beginning.

## A refusal without a chunk file

Reading suggested, and five system tests confirmed, that a decoder's refusal was a silent loss if no record had been spooled: 40 sFlow samples of two switches,
or 20 IPFIX records without a rate, vanished with `unknown_losses` at 0. The stream was closed because it was a socket, or because it was stopped, which is
right only if nothing that was read is dropped. A stream that the decoder refuses now always stays open, so the next frame states the loss, or a saved copy of the pipe
cancels it. Stating it at once was rejected: the carrier header would need a sampling rate, which is what an IPFIX refusal lacks.
