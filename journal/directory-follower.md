# Following a directory without inferring from pauses

## Problem

The follower of 0.3.0 (1,330 lines, with 435 for inotify and 236 for deleted files) answered every question with a yes or a no:
was this disappearance a loss? It measured deleted compressed files through up to 16,384 retained descriptors, compared restart gaps with
"four times the longest pause", and stated losses for files whose turn had not come. Its README entries (M4 to M8, W7 to W10, R8)
were all cases in which that answer cannot be known: each fix moved the error from a silent loss to a false one, or back.

## Decision

There are three outcomes instead of two. A capture that is known to be missing is an unknown loss. A change that is explained is nothing.
Everything else marks the next file boundary as unobserved, and the sender measures that boundary in capture time. A wrong mark
costs one packet interval, and a right one has the size of the missing capture, so the follower no longer has to decide.

- `DirectoryEvents` (no I/O) adds to each listing what inotify saw since the last one: who has a file open, and which files were written and removed unlisted.
- `DirectoryTracker` (no I/O) groups files by their first record key into captures, and compares the bytes that were listed with the bytes that were read.
- It never decides what is a duplicate. It hands every changed file to admission.

Only the current file is open. With the lister and the loop, it has about 1,370 lines instead of 2,000.

## Options that were considered

| Option | Why not |
|---|---|
| Mark a boundary at every disappearance | dumpcap rings and `tcpdump -z` delete a file at each rotation. On a link with pauses of over 1 s, each would raise the alert. |
| Treat every unlisted removal as unobserved time only, without names | A file that is deleted last, or that is shorter than 1 s, would raise no alert. Names are used for one decision: loss, or unobserved time. |
| Mark the real gap for a compressed copy that vanishes unread (the study's rule) | `gzip F; mv F.gz archive/` is an ordinary hook, and on a quiet link it alerts at each rotation. It adds 1 µs instead. The cost: another capture under the name `F.gz`, gone within 100 ms, is stated as only 1 µs. gzip's size field decides wherever a listing saw the file. |
| Treat decompression like compression in the events | `gzip -f` in a ring removes the old `F.gz` after the new `F` was written, which is the same event sequence as `gunzip`. It would have hidden a whole lap. Only compression transfers a file's unlisted data. |
| State the restart gap only if an earlier follower left a watermark | A follower that is killed before it reaches the cluster leaves none (M5). So the first run states the pauses between existing files too. |
| Read probable copies last | On a busy link the next capture is always waiting, so they would never be read, and the watermark would never pass them. A capture goes last only after one fruitless read. |
| A loss for an unreadable file (the study's rule) | Ending with an error loses nothing, and the file is counted once its mode is fixed. Kept from 0.3.0. |

## What failed

Running the 190 system tests of the old follower against the new one found these:

- Unobserved time was always 0: the resampler copied two of `PacketLoss`'s three fields.
- `mv 0.pcap old.pcap; gzip old.pcap; rm old.pcap.gz` between two listings was a false loss, because the tracker knew only listed names. The events now record the original's inode.
- "A later capture is waiting" ended the wait for an upload after 1 s if the directory had a backlog. It must have appeared after the upload.
- A `.bz2` file that was deleted during an outage, beside a shorter uncompressed version, got only the 1 µs. That minimum now applies only if the capture had been collected.
- The restart mark was cleared after it had been applied, if one listing saw both the last write and the next file.

An independent tester (a model) then found these, with real tcpdump, dumpcap and rsync:

| Find | Cause | Fix |
|---|---|---|
| After a 2 s outage, the follower of a ring with two rotations per second never sent a packet again | A removed file held back all later ones for 1 s, in case it came back. The ring overwrote the next one meanwhile. I had judged that wait harmless. | Nothing waits for a removed file, unless a name appeared during that very listing. Bounding the wait per read was rejected on paper: it fails again at a higher rate. |
| `rsync --inplace` onto a ring file: a record spliced from two captures was committed, and the finished file refused | The reader assumed that a file only grows | While an overwritten file has its earlier size, it waits for its writer. After a restart, the ledger's file identities give that size. |
| A refused file, or a file of another directory moved to the same path, was skipped silently | The watermark was keyed by path, and passed refusals | It is keyed by the directory's inode too, and the ledger marks refused files |
| Compressing an evicted file, followed by a restart, was a false loss | The watermark committed only with the next records | Such a change gets a frame of its own |
| Drops at the end of the newest file were stated only with the next packet | No carrier header | A flush when the file is idle |

A second round of the testers and the simulation left these. Each regression test in `test_follower_gaps.py` and `test_reused_files.py` has one row.

| Find | Cause | Fix, and what was rejected |
|---|---|---|
| A damaged file that kept growing was never stated, also at SIGTERM. Nor was one whose first record was damaged. | A failure was resolved only when the file was idle | Refusals and damage of uncompressed files share one path: a second read after 1 s, and a loss if it fails at the same record. Stating it at the first failure would be false if the writer corrects the bytes. |
| An evicted `.hdr` file that grew counted twice | Only its modification time was compared with the horizon | Its birth time is compared too, unless the ledger has the inode, as for a ring. Digests of evicted files were rejected on paper: at about 20 bytes each, the table's spare 256 KiB would only move the limit from 4,096 to about 12,000 inputs. [They were added later](evicted-inputs.md). |
| A capture that was deleted before a file collected by name was not stated | Unobserved time began at the feed's latest packet | It includes the gaps before files of other directories since the directory's last capture. Streams state their own. |
| A first file of only zeros was not stated | An empty feed has no time to measure from | A loss, if it precedes the first capture by name and age; a preallocated successor does not |
| A restart stated 30 s although `1.pcap.gz` had them | The compressed file was not idle yet, and was passed over | Later files wait, for at most 1 s, if its writer is unknown, it has not changed, and its size is not the collected one. Waiting for every compressed version would delay each rotation of `tcpdump -z`. |
| `collect DIRECTORY` committed a spliced record during `rsync --inplace` | Only the follower waited | It waits while an inode with another capture in the ledger changes at a constant size. The ledger's size is not used: it is outdated if the last run saw a partial file. |
| SIGTERM warned of a truncated input | The stop ended a read within a record | A stopped input is not truncated |

## Late files and packets

| Problem | Fix, and what was rejected |
|---|---|
| The last packet of a file that arrived after its successor waited for another file, because only its end decides a comparison | An idle file that precedes a collected one ends, unless a writer has it open. Ending every idle file would read a quiet capture again after each pause. |
| One packet in the period of a deleted file refused the rest of its own | A single record between two later ones is sent as at a rotation: it would be sent even if its key were known to be equal. Longer runs can be a copy, and remain a known issue. |
| A short `.hdr` file that grew, was renamed and was compressed between two listings was a false loss | A compressed file that begins with all listed headers of a file that was removed unread is its copy. I first required both changes in one listing, which failed 2 of 30,000 seeds. |

The simulation now has unordered last uploads, renamed and compressed `.hdr` files, and small ledgers of `.hdr` inputs.

The first fix made `test_packets_appended_to_an_earlier_file_during_an_outage_are_sent[truncation]` fail. I first suspected a race, but it failed 4 of 4 runs.
The test closed an earlier file and truncated it 1 s later, and expected an unknown loss, because the follower used to keep such a file open. The follower now reads it to its end
and closes it, so the truncation reuses a collected file: all 400 packets arrive, and the loss would be false. I changed the test, not the follower.
`[truncation]` now truncates while the writer has the file open, and still requires exactly one loss; `[truncation_after_close]` has the former sequence, and requires 400 packets and no loss.
Its helper `has_open_file` also returned false if any other descriptor was closed during its scan; it now skips that descriptor.

## Costs

- A capture that is deleted while the follower waits for its first session is now a loss; 0.3.0 kept the first file open, and up to 16 MiB of others.
- A copy with the same first packet and the same number of records, but other packets, no longer shows that its deleted original is missing. It leaves only an unobserved boundary.
- A file of only zeros has no record, and is a loss only before a feed's first capture; otherwise its period is unobserved at the next start.
- A ring of `.hdr` files that reuses inodes which the ledger lacks (over 4,096 files, or a lost ledger) is refused until one lap is collected with `--overlap append`.
