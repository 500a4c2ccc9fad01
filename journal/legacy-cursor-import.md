# Importing the input cursors of releases up to 0.3.0

## Problem

The [input ledger](input-ledger-log.md) identifies an input by its captured records. The three releases stored a count and a digest of decoded headers instead, and 0.1.0 stored no capture time. After an upgrade, a follower reads its directory again. An unrecognized file would count twice, permanently; a wrongly recognized one would lose packets.

## Decision

The first session gets the newest 4,096 cursors, and writes each as a ledger entry without a chain. Before a file is sent, `LegacyEntries` decodes it as its release did and compares the digests. Admission then converts the entry in place. [docs/ingest.md](../docs/reference/ingest.md#inputs-of-releases-up-to-030) lists the outcomes.

| Question | Option | Result |
|---|---|---|
| Lookup | Keep the leader's search by alias, once per file | Rejected: it keeps the slow search, and the cursors expire with their records. |
| | Import all cursors once, with their aliases | Chosen. Only old spools still ask by alias. |
| Verification | Inside Admission | Rejected: Admission would depend on decoding. |
| | A separate read, one record at a time | Chosen: it gives the exact record offset of a header count. A legacy file is read three times, once in its life (four times for samples). Its speed was not measured. |
| Packets without a cursor | A horizon up to the last old commit, as the design study proposed | It refuses every follower of a feed that ever had an HTTP batch or retention: on a busy link, some packets were captured before that commit and not yet sent. |
| | End it before the newest capture, if that was collected within a minute of its last packet | Chosen. With expired cursors, it otherwise ends where 0.3.0 refused, so a backfill continues. |
| Exporter state | Import none | An IPFIX feed loses every record until the next template. |
| | Decode the skipped prefix into the feed's decoder | Rejected: records that it holds for their rate would be released later, and count twice. |
| | Decode it separately, drop held records and open gaps, and keep the state only after the feed's latest capture | Chosen. After any other capture, the next file's sequence numbers would show a false loss. |

## Packets of unknown times

An independent tester (a model) collected two dumpcap files with 0.1.0. After the upgrade, a copy by `editcap -F pcap`, a concatenation and a merge each gave 9,000 of 6,000 packets without a warning. The import looked only at a file's start, and the alias of a nanosecond timestamp cannot be rebuilt from microseconds.

The rule is now that a cursor of 0.1.0 covers all times up to the last old commit until its file is verified. It then covers that file's period. Admission gets this as one more range, so `--overlap` works as elsewhere.

| Option | Result |
|---|---|
| Try all 1,000 nanosecond values of the first timestamp, in both formats | Chosen, so that a converted copy resumes instead of being refused. It takes 2,003 hashes per file while legacy entries remain. |
| Look for a start alias at every record | Rejected: it finds concatenations, but no excerpt. |
| Recover the first timestamp from the alias, which is not keyed | Rejected: a day has 8.64e13 nanoseconds, and the end stays unknown. |
| A permanent horizon up to the last commit | Rejected: it refuses each grown file, each backfill and the next file of every rotation. |
| Verify only the files that are given | Rejected: `collect NEXT` would be refused although the earlier files are beside it. The collector verifies the directory once instead, which reads each file of 0.1.0 once more. |
| The commit time of each cursor as its bound | Not built: a checkpoint lists 16 cursors with one time, so the leader would have to read the whole log. |

The next file of a rotation begins before the last commit, so two kinds of evidence exempt a file: the last collected file is verified in its directory, by path or inode, or its birth time shows that a capture program created it. The manual lists what each default can count twice. If the feed went through 0.2.0 or 0.3.0, the cursors of 0.1.0 end with the horizon, because their files are usually long deleted.

The horizon was shortened whenever the newest capture was recent, even if HTTP batches or an interface followed it. The last checkpoint's `is_from_input` shows that case, and the horizon then ends at the last commit.

## Wrong guesses

- I assumed that 0.2.0 kept templates between the files of one command. With its binary, a second IPFIX file without a template had no cursor. Its cursors are now verified with an empty decoder.
- I assumed that 0.2.0 stored no cursor for a pipe. It did, unless the capture was running.
- A file that 0.1.0 collected at 500 and at 1,000 packets has two cursors. A version that differed at packet 900 matched the shorter one, and its rest was sent. `test_other_versions_of_a_capture_send_nothing` found it. Any longer cursor with the same first header now refuses the file.
- The shorter cursors of a verified file must be removed. Otherwise one of them matches again after the file has grown, and hides the converted entry.

## Limits

- If all files of 0.1.0 were deleted, an uploaded file from before the last commit is refused: it may be an excerpt.
- The shortened horizon admits a saved copy of what an HTTP sender delivered between the start of the newest capture and that capture's last record.
- A cursor that ends within a record, after a crash with `--mtu` or within a datagram, is not verified, so its file is refused.
- A `.hdr` file whose cursor has expired is refused, also by a follower.

## Tests

`tests/compatibility/test_collected_inputs.py` runs on a committed archive of each release, of about 40 KB, and on each release's binary if `build/trafmat-VERSION` exists. Only the binaries cover inodes, birth times, a batch after the newest capture, and the watermark after retention.

## The three defaults that could count twice

Each was reproduced with the releases' binaries. They were thought to be regressions, but 0.3.0 also accepts each of these files with status 0.

| Case | Evidence that was unused | Now |
|---|---|---|
| 1. An excerpt of a deleted file of 0.1.0 that was collected before the last one, but captured after it | The start alias is an unkeyed hash of the first timestamp. That file must begin between the feed's latest known time and the excerpt. | Refused. Every timestamp of that pause is hashed, in the encoding of the last collected file. |
| 2. A partial copy that was created with its first packet | The exemption preceded the verification of the directory. | Refused if the original is there. Otherwise undecidable. |
| 3. A saved copy of an interface's packets from after the start of the newest capture | Each record's checkpoint says whether a live input wrote it, and the record has its commit time. | Refused. For HTTP batches it is undecidable. |

I had rejected recovering a timestamp from its alias, because a day has too many. The pause between two files of a rotation has few, and proving that no
file starts there is enough. The search stops at 2^27 timestamps, and then refuses. That costs an `--overlap append` for an uploaded or compressed nanosecond
capture with a pause of over 134 ms at a rotation, if it is from before the upgrade and a file of 0.1.0 is missing.

For case 3, the leader finds the last record of an input without stored times. Reading the log backward would take a read for each frame of a pipe that ran for weeks.
`UntimedRecordSearch` doubles its step within a session, and then bisects: under 50 reads for 100,000 records. After 256 sessions it gives an upper bound, which can only
refuse more. It assumes that a session's untimed records are its first or its last ones. A command of 0.1.0 or 0.2.0 with a pipe between two files breaks that, and can go unnoticed.

### Proofs

**Case 2.** Let the traffic be one link, so that all headers are equal. 0.1.0 collects a file M of n packets, whose first timestamp is t, at the time c, and M is deleted.
A file N was created with its first packet, at a time u between t and c, and has k < n packets. In one history, M ended before u, and N is the next file of the rotation. In the other,
M's last k packets have N's timestamps, and a second writer saved them as N. 0.1.0 stored M's headers, their count and digest, hashes of t, the path and the inode, and c. All are equal in both
histories, and so are N's bytes and status. The right counts are n + k and n. The first history is every upgrade of a running capture whose files are deleted once they are collected.

**Case 3, for HTTP.** A batch has no capture times. Let it have k equal headers, commit at c, and let a capture N of k such packets end before c. Either N is the source of the batch, or the batch came
from another tap or an earlier period, as in `follow_running_capture`. The log and N are identical. This release also sends N if it has itself accepted the batch.

With distinct headers, the stored frames could prove that N is new. That needs a comparison with anonymized, unordered frames of unknown position, and was not built.

### Still open

A file that begins with new packets, and contains a deleted file of case 1 later, counts that file twice. The alias could be tried for each record, but at 1,000 hashes for each
nanosecond timestamp, and not for a filtered merge.
