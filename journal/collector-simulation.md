# Simulating collectors

## Problem

Of the input ledger's design, only the admission rule had a model. The follower, the spool and the sessions were reasoned, and
release 0.3.0 had shown that their bugs need three or four coincidences. System tests take seconds for one interleaving. The claim to
check: each packet is counted once, or lies in a stated loss or in unobserved time.

## Result

Seeds 0 to 99,999 pass at commit `e09d548a`. A seed takes about 5 ms, and has 13 s of traffic, usually 10 to 1,000 packets. CI runs 1,000.

| Seeds with | Count | Seeds with | Count |
|---|---|---|---|
| A crash | 65,987 | No harmful fault, so that the count must be exact | 33,812 |
| An outage | 65,720 | A ring; compression; an upload | 23,608; 14,558; 22,507 |
| Competing collectors | 56,212 | Spooled chunks; frames sent; frames lost | 7,198; 4,337; 865 |
| An uncollected file destroyed | 30,360 | An evicted entry | 8,020 |
| An unknown loss | 35,365 | A reported ambiguous duplicate | 343 |

## Model

One link has a sequence of packets, with bursts, pauses of up to 2.5 s, identical packets, recorded drops, one or two interfaces
and up to 2 ms of reordering. Every file and stream is a range of it. A packet's identity is its index, which no record has:
the fake writer derives it from a commit's source offset, and compares the header.

| Real | Copied into the simulation | Fake |
|---|---|---|
| InputLedger through its encrypted table, Admission, InputSender, the capture decoder, DirectoryTracker, DirectoryEvents, frame recovery, SpooledSource, StreamSink, SpoolProgress, BatchMetadata, FeedState, FeedLedger | The control flow of InputCollector, WriterSink, SpoolDelivery, StreamCollector, RecordQueue, DirectoryFollower, DirectoryLister and FeedLeader | Files, inotify, the clock, the transport, the spool's disk |

The middle column blocks on threads and files, so it is rewritten as coroutines. **A change there must be repeated in
`tests/simulation`, and a bug that only the original has is not found.** Running the originals would have needed seams in Runtime, Spool
and Input while five developers were editing them.

- Programs: rotation by size, time or rename; rings; compression; uploads by rename, by appending or by overwriting, also out of
  order; cleanup; `tee`; converted copies and excerpts. A fifth of the file seeds use `.hdr`.
- Collectors: followers, commands on the directory or a copy, live and replayed pipes, interfaces, and mixtures, with two spools or none.
- Faults, for 10 s: kills after which any prefix of the requests still arrives, up to 1 s late; stops; pauses; outages with a
  failover; competitors; damaged spool files; inotify overflows, or no inotify; a ledger of 2 to 6 entries. Files change within a listing.

Omitted: sFlow and IPFIX; `.hdr` pipes; `--overlap`; clock offsets and steps; two capture programs that give one packet different
timestamps; full buffers and spools; retry timeouts; damaged, preallocated and hard-linked files; uploads that stall for 20 s; the
watermark of `collect DIRECTORY`; earlier releases; lost log records. The log's own simulation covers replication.

## Checker

- A packet counts twice only if its commit raised `ambiguous_packets`, and an input has at most 2w+1 consecutive ones per interface.
- Unobserved time covers only the packets whose timestamps lie in it, give or take twice the reordering. For `.hdr` files it is
  wall-clock time, so only its position is checked.
- An unknown loss has a subject: a stream, or the path of the warning. It covers one content of that subject, up to the next packet
  that this input sent. A refusal covers nothing; it only releases that command.
- Stated drops never exceed those before the counted packets.
- Without a harmful fault, no packet or drop is missing, and nothing is lost or refused. Unobserved time contains no packet, and is under 1 s.
- 14 s after the faults, a follower of a ring that rotates every 400 ms misses no packet.

It requires nothing where the manual promises nothing, or calls the case undecidable: before the feed's first packet; directly before
a command's file; beyond the end of the copy that closed a pipe; for the twin of an input of one packet (23 seeds). The limit of 1 s
is waived after restarts, without inotify, with unordered uploads, and for pauses of over 100 ms at a start or with rings and uploads.
A file counts as collected only with its successor's first packet, because its boundary keys commit then.

Eight injected defects show that it detects:

| Defect | First seed |
|---|---|
| One header omitted from a commit | 0 |
| Ledger updates commit one frame late; half of the unobserved time is stated | 2; 2 |
| A restart sends every spooled frame | 4 |
| No fencing | 7 |
| A stream is closed without its loss | 24 |
| A loss at every removed file | 29 |
| Removals between listings are ignored | 1,154 |

Two other injections went undetected in 3,000 seeds, presumably because the product is redundant there: omitting a follower's later
unknown losses (it also states the time), and ignoring the spool's progress (the ledger's entry also shows which frames it has).

## Defects found

Each pinned seed fails when its fix is reverted.

| Effect | Cause | Fix | Seeds |
|---|---|---|---|
| Counted twice | An input that repeated a concatenation ignored the entries contained in it, although one had grown since. | A contained entry has its record count. | 29595 |
| Silent loss | A refused file's loss waited 20 s if it was compressed, and for all other files if it had grown. Later files were sent, and the follower ended. | The loss precedes later files. | 16930, 17791 |
| Silent loss | A rotation separated one identical pair on each of two interfaces. Two shared keys exceeded 2w+1 = 1, and passed for an export. | The limit is per interface. | 762 |
| Silent loss on an empty feed | The next, still empty file passed for a hard link of a deleted one, so the loss became unobserved time. | A file that is written or is empty is no link. | A system test; no seed below 30,000 of the final model |
| False loss | A file was replaced, renamed or compressed during a listing, which then had neither version. | The removal waits for the next listing; a `.hdr` file is matched by its inode. | 9243, 14874, 16944 |
| False loss | A `.hdr` file of under 64 headers had another fingerprint than its longer copy, and listed `.hdr` files had no first key. | Match by name and prefix; set the key. | 4208 |
| False unobserved time | A file that left during its first listing lost its events. | Its former path counts as written. | 14419 |

An independent tester (a model) found that a follower of a fast ring never caught up. The simulation had missed it, because it stopped
overwriting files when the faults ended, and every loss was stated. With the last rule above, 79 of 20,000 seeds failed (101, 305).

The first 20,000 seeds of the first model showed one defect. The rest came with combined faults, more kinds of input, and tighter rules,
at about one seed in 10,000 each. Most early violations were errors of the model: a stored session without its version, a stream id equal
to its run, and an end that did not wait for held packets.

## Seen, and not changed

- If a follower crashes before a file's close commits, and the file is then deleted, a successor that shares one microsecond with it is
  refused whole. The loss is stated.
- A file of at most 2w+1 packets within 1 ms that is renamed and then compressed counts twice, as `ambiguous_packets`.
- A start beside `.hdr` files that are compressed can state over 1 s, because the wall-clock time includes the follower's idle timeout.

Three more have since been fixed: [copies of evicted `.hdr` files](evicted-inputs.md), and [a false loss and a delay](directory-follower.md#late-files-and-packets).

## After the testers' fixes

Seed 9169 failed once live inputs had a margin of 50 ms: an interface that restarted within it discarded its first packets, and the discard cancelled the unobserved time before them.
That time now runs until the first packet that is sent. Seeds 0 to 99,999 pass again with that fix. They do not cover clock offsets, or two captures that give a packet different times.

## A gap in the feed's order

After the changes to `.hdr` recognition, seed 60309 alone of 100,000 reported packets as missing silently. A ring had wrapped between two listings, so the
follower queued the newer file first, by name. It was fenced before the older one committed, and the ring overwrote that file. The next follower stated 1.6 s of
unobserved time exactly where the older file would have been in the feed. The checker looked for the statement in the order of the traffic instead. It now also accepts
one that directly follows the lost packets in the order in which they were queued. Sending by modification time was considered and not built: parallel uploads would lose their order.
