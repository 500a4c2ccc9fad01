# What proves that a collector has missed nothing, and repeats nothing

## Problem

Testers of 0.4.0 showed 20 miscounts of files, pipes and handovers. Each came from a default that took weak evidence for a proof: a name, an equal first
packet, an unequal timestamp, a file's age, or another host's clock. `bugs/` has each of them.

## Decisions

| Question | Evidence until 0.4.0 | Evidence now | Where, without I/O |
|---|---|---|---|
| Was a pipe's writer blocked? | The queue waited for memory | The pipe was half full while the reader was late | `PipeMonitor` |
| Did a pipe have more? | Its first packet was under 60 s old | That, or it was stopped before its end, or had the pace of a running capture | `ends_with_interrupted_pipe()`, `PaceDetector` |
| Does a new file adjoin the last one? | inotify announced it | The directory has also had a writer throughout | `detect_stopped_writer()` |
| Where does a gap begin? | At the feed's last packet | At the end of its last continuous input | `measure_uncovered_time()` |
| Is a failed or unread file a copy? | Its name or first packet | Its size, its original, or a compressor's sequence of events | `is_failed_copy()`, `resolve_unread_copy()` |
| Is a packet new? | No key is equal | No key is equal within the skew of two sockets | `look_up_key()`, `get_verdict()` |
| Is a followed capture running? | Its first packet was under 60 s old | It has grown since its refusal | `take_step()` |
| Is the successor of a stopped pipe a restart? | It has the same host | It lacks that pipe's last packets | `RepeatedTail` |
| Which collector is older? | Two leaders' clocks | One clock, or else the agreement of the leaders' and the collectors' clocks | `has_started_earlier()` |
| Is a `.hdr` file an evicted input? | Its modification time | The digests of evicted inputs | `classify_hdr_input()` |

The tracker still decides in several functions. Merging them did not fit in the time, with 600 system tests that pin their results.

## Options that failed or were rejected

| Option | Result |
|---|---|
| Every unread compressed file is a gap | Tried. `gzip F; mv F.gz ARCHIVE` takes less than one listing on a quiet link, and stated each pause of 100 s. A compressor's sequence of events is now exempt. Three other hooks state the gap, because an upload of later packets gives the same events. |
| Every modification without a close is an open writer | Tried. `truncate()` gives one such event, so emptying a collected file was a false loss. One event alone now gives only a gap. |
| Any earlier key within 1 ms makes a record ambiguous | Tried. `--overlap skip` then omitted new packets of floods in 4 tests. Only an earlier key that no record equals can explain a skewed one, and only if both sides have such keys. |
| A tolerance of 1 ms outside comparisons | Rejected by calculation: at 1M packets/s, 2,000 keys of 32 bits collide 8 times in 2^24 packets, and refuse a second tap. 32 µs collide 0.26 times. |
| Any common period is ambiguous | Rejected: a second tap with disjoint packets is documented to work. |
| The tolerance at both ends of a file | Rejected: the packets of one IPv6 flow have equal hashes, so busy rotations would be refused. The last and first 1 ms count only for an input that began within the period. |
| All followed files discard instead of refusing | Rejected: an entry includes its discarded packets, so `--overlap append` could not add them later. |
| Lengths and ports in the key of a `.hdrx` record | Rejected: 0.4.0 would not recognize such entries, `--detail` would change keys, and spools lack high ports. A second digest only excludes candidates. |
| The gap in a pipe's timestamps as the length of a pause | Not built: the drops follow the pause by the capture program's buffers. The pause is an upper bound: 5.9 s for 4.8 s of missing packets. |
| Reading a capture after the hole of `copytruncate` | [Built later](bugs/bug-copytruncate-packets-unread.md), without the file header. |

## What a second tester found in the first version

| Wrong guess | Effect | Correction |
|---|---|---|
| An unclosed entry shows a running follower | A clean stop leaves one too, because a close needs a frame. The next day's directory lost 750 ms. A fenced follower of compressed uploads has closed entries, so 30,000 packets counted twice. | Only an overlap of the two captures shows that they ran together. |
| An equal path is the same rotation | 2,999 packets of a second host counted twice. | Not for a concurrent follower. |
| A pipe that has reached its end had no concurrent one | 800 packets counted twice. | Its keys are compared only with a successor that adjoins it. |
| Four hashes that are unique among 1,024 keys prove a repetition | Flows with IP id 0 made a restart discard 3,068 new packets. | 24 of the last 32 must lie within 64 records. |
| Hashes are random | Two IPv6 packets of one subnet refused a second tap. | The first similar key must have a unique hash. |
| A full socket has 64 KiB | With small writes it has far less, so 3.9 s were not stated. | 4 KiB count as full. |
| A late truncated upload can wait for its rest | A restart cancelled the loss. | It is stated at its close, or at a stop. |

An interface's period now also ends when its capture stops, and not after the wait for its last blocks, which a tester had measured as 70 ms at each restart. That has no test.

## Checks

The simulation found one defect of this change in 24,000 seeds (13214): a compressor's output that was read while unfinished, and then deleted, was a false loss.
It now also removes files under their writer, in about 200 of 8,000 seeds. It has no truncated records, pipes that fill, or clock offsets, so unit and system tests cover those.

Collecting 10M packets with one thread, on three cores that the node shared, took the same time as with 0.4.0 in four alternating runs: 0.84 to 1.00 s against
0.82 to 1.05 s from a file, and 0.80 to 1.17 s against 0.86 to 1.39 s from a pipe. Comparisons of overlapping files were not timed.

## What stays open

| Case | Why |
|---|---|
| A full `.hdr` pipe, and the time after one whose writer exits | Undecidable. A paced producer that waits at a full pipe, as in `tests/promises`, and one that drops packets there write the same bytes at the same times. `.hdr` has no timestamps to show a gap. |
| Drops in dumpcap's ring mode | The files have no count, like every pcap file. A file with drops equals one of a quieter link. |
| A file that is deleted while no follower runs, or between two listings without inotify | Stated as unobserved time of its true length. Nothing shows whether that time had packets. |
| Consecutive late packets in the period of a deleted file | They equal an excerpt of that file. Sending them would widen an inference, so `collect` still refuses with the cause. |
| A new collector whose clock and whose leader's clock are both behind | Its start equals that of an older collector under correct clocks, which must be fenced. |
| The interface `any` | [Stated](bugs/bug-any-counts-forwarded-packets-twice.md), but not counted once. Classic BPF cannot read the input interface of an outgoing packet, and eBPF needs CAP_BPF. Omitting foreign source addresses would miss NAT, bridges and VLAN devices. |
| The close of an idle stream in the log | Not tried. It is a stated loss, and needs a log record without packets. |
