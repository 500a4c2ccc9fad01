# Admission: deciding which records a feed lacks

## Problem

Release 0.3.0 recognized inputs by timestamps, pauses, tail digests and anchors. Its known issues listed eight ways to count
a copy twice and several to omit or refuse rotated files, and each fix had added another case. A design study (by a model)
proposed one rule, and modelled it for whole files: skip a record only if it is proven present, send it only if it is proven absent,
and refuse everything else, except a few equal keys between files of one directory.

The collector cannot decide whole files. A followed file grows, a pipe has no end, a large file must be read once, and a crash can
commit any prefix. This entry is about making that rule streaming. `input-ledger-log.md` covers the storage.

## Design

The oldest undecided record is decided by the first step that applies.

1. It has an entry's first key: compare the chain (a digest of all keys, with short digests at each power of two).
2. An earlier input has its key: open a comparison, and hold records until the capture has left that input's period.
3. An earlier input has its time, and its keys are unavailable: ambiguous.
4. Send it.

Where it differs from the model, and why:

| Question | Options | Choice |
|---|---|---|
| When does a comparison begin? | At the first record in a common period, as in the model; at the first equal key | The first equal key. A record whose key the entry lacks is proven absent by itself. Holding it would stall a growing file after most rotations of a busy link, and a second tap for its whole length. |
| When does it end? | At the end of the file; when the input leaves the period | After 1,024 records outside the period, or one that is 1 s outside. Waiting for the end would read every such rotated file twice. An idle input that is outside the period is evaluated provisionally, and only for verdicts that refuse nothing. |
| A crash within a comparison | Commit a comparison atomically; store its plan; store its length | Its length. The next run reads those keys anyway to verify the chain, and rebuilds the comparison. Without that, the remainder of a large overlap looks like a rotation and counts twice. A plan is unbounded for interleaved interfaces. |
| Keys of a long prefix | Keep them in case the chain differs; read again | Read again after 65,536 keys. Keeping them costs 16 bytes per packet on every resume, for a rare case. |
| Where can a chain match? | At offset 0 and after a match; anywhere | Anywhere. A resumed input is "after a match" at an arbitrary offset, so the narrower rule made counts depend on the crash. It also recognizes a deleted file within a concatenation. |
| Interface names in a match | Ignored; compared on the first key | Compared. In a quiet `dumpcap -i lo -i any` ring, a file can hold only `lo` and the next begin with the same keys on `any`, which the model skips. The cost: a copy with renamed interfaces counts again. |
| Boundary keys | The 1,024 earliest and latest by time; by position, for each interface | By position. It needs no heap, and a lagging interface keeps its own tail. |
| `--overlap skip` | All of the common period; only equal keys, if they are known | Only equal keys, so that filtered and merged copies count exactly. It also omits a new packet that is identical to a collected one. |

The horizon has 64 ranges instead of one interval. With one, a single corrupt timestamp in an evicted file would refuse all future input.

## What the tests found

`admission_property_test.cc` generates distinct, rarely repeated, mirrored and identical traffic at 20 to 10 million packets/s with up to
30 µs of reordering. It requires that random reads, commits and crashes send exactly the records of one whole read.

- 25 seeds passed at once, which proved little. With 1,500, small rotated files lost packets twice. My guess had been that only an entry of one
  timestamp can recur at the beginning of the next file; with reordering, one of several can. And a file of one packet was taken for the prefix of its
  successor when no capture had shown a repeated key yet. Now the chain of a burst (up to 1 ms and 2w+1 keys) is no proof in those cases.
- That rule then refused the concatenation of collected files whose last had three packets (`test_capture_tools.py`). An input that has only repeated other
  files is no rotated file, so it is exempt.
- A `.hdr` file that equalled an older file of the same path was skipped silently. Only the last file of a path now claims it.
- A pipe that resumed a crashed pipe replaced its stream id, so a complete copy left a false loss. An entry now lists its streams.

After these fixes, 3,000 seeds of each kind of traffic passed. Every rotated file of over 1,100 records was exact. The 84,000 derived copies (overlaps, excerpts, filters, merges,
sorts and concatenations, half of them with the earlier files deleted) gave:

| Traffic | Exact | Refused | With excess packets, all reported as ambiguous |
|---|---|---|---|
| Distinct | 9,813 | 11,091 | 96 |
| Rarely repeated | 9,518 | 11,263 | 219 |
| Mirrored | 5,238 | 15,539 | 223 |
| Identical | 7,747 | 12,541 | 712 |

The excess is at most 3 packets, except in floods of identical ones. Followers of real `tcpdump -C -z gzip`, `tcpdump -G -i any`, two `dumpcap -i lo -i any` rings and an rsync mirror, under four
senders of identical UDP packets, each counted exactly what `analyze` did (46,620 to 680,029 packets; one run).

A growing file can be decided before its end. Its result may therefore differ from that of one whole read, within the few keys that count as a rotation.

## Speed

`collect` of 40 million 60-byte packets from tmpfs, on 4 cores of a busy Zen 5 machine, alternating with 0.3.0. The reading thread is the bottleneck.

| Step | Share of the process's CPU time in admission | Median wall time, 0.3.0 and new |
|---|---|---|
| First version: scalar passes for the period, the interface, two sets of ranges and a 128-bit multiply chain | 15.9% | 1.41 and 1.48 s (7 runs) |
| One pass for both sets of ranges, with a snapshot every 1,024 records | 15.7%, of which ranges 2.4% instead of 3.7% | 1.27 and 1.56 s (9 runs) |
| Vectorized bounds and NH chain; keys computed in place | 10.7%, of which keys 8.6% | 1.34 and 1.43 s (9 runs) |
| Without a prefetch in the key loop | | 1.38 and 1.41 s (21 runs; the means differ by 7%, and the CPU times by 7%) |

The same packets as a `.hdr` file took 0.41 and 0.47 s (21 runs), with 2.5% more CPU time: each header becomes a 16-byte key. An overlap of 15 million packets with a file of 16 million
took 12 s and 2.2 GiB.


Single runs vary by 25%, so the first row was luck. In a microbenchmark, a key costs 2.3 ns. Prefetching the packet made that 2.5 ns, and unrolling by four changed nothing.
A branch for untagged frames gave 1.5 ns, but it would be mispredicted on mixed VLAN traffic (not measured), so I kept the shared branchless lookup. Decoding the addresses in the same pass could save most of
the decoder's 6%; it would tie keys to decoding options.

The NH chain accepts a wrong sequence with a probability of about 2^-32 instead of 2^-64, and only after its first key and prefix digests matched. Its salts are mixed, because
salts in arithmetic progression cancel for the counters of synthetic `.hdr` data.

## Overlapping running captures

An independent tester (a model) replaced one `tcpdump | collect -` by another with 0.7 s of overlap: 611 to 712 packets counted twice, with 38 to 88 unknown losses.
The study had measured equal keys for two tcpdump processes on loopback, and wrongly generalized that: on a veth pair, most timestamps differ by microseconds.
Unequal keys then passed for a second tap. Two live inputs are now compared by period alone (0 duplicates in 3 runs, one stated loss each). Matching keys within a tolerance
was not tried: in a flood of equal packets it would prove nothing either.

| Other find | Cause | Fix |
|---|---|---|
| A paused socket collector counted about 1,770 samples again | Datagrams had the time of their read | `SO_TIMESTAMP` |
| 1 to 4 datagrams counted twice with 5 ms more latency | The margin was the round trip to the leader | 50 ms after an unclosed live input and around its pauses. A longer path difference still counts twice. |
| After a failover from a leader with 20 s of skew, a spool counted twice, and a restarted pipe discarded 16 s | Offsets to two leaders were subtracted | Both the raw and the converted period count, and the converted one ends at the session's start |
| A successor with a clock 12 s behind stated 1 µs for a 9 s gap | Unobserved time used raw times | The greater of the raw and the converted gap. A skewed leader can overstate it. |
| A follower that replaced a pipe with 2 s of overlap counted nothing for as long as the file grew | The whole file was refused, and the loss waited for its end | A recent followed file discards only the common period, and a refusal is stated after 1 s. Discarding in every followed file was rejected: a refused file can still be sent with `--overlap`. |
| A stale partial upload blocked its directory | The entry forgot that file when its compressed version continued it | The ledger marks the contained version |
| 500 IPFIX records that waited for their rate counted twice; 311,590 others vanished at a stop | A snapshot was shared by a spool and a replacement, or assumed that an open stream states the loss | Such records are discarded with a stated loss. I first wrote a stream's snapshot in every commit, which is exact only below 4 KiB, and took 1,001 snapshots instead of 2. |

## Two tests that failed once in CI

**Consecutive spooled pipes lost packets (a defect).** `test_copies_of_several_spooled_pipes_count_once[growing_copy]` had 169 of 170 packets and one unknown loss. With 12 concurrent runs
on 2 cores, 9 of 24 failed. We suspected the 750 ms margin, wrongly. A recovered stream gets the clock reading of the session that delivers it, and `convert_range` widens an earlier entry
by half of both round trips. The test's pipes are 3 ms apart, so a longer round trip discarded the first records of the second one. Two streams that one session delivers have the same
reading, whose error cancels, so their times are now compared without conversion. `test_spooled_pipes_1_microsecond_apart_lose_no_packet` needs no load: it had 50 of 100 packets before.

Omitting the error for every pair of inputs of one host was rejected: it is the only margin between a stopped pipe and a successor that overlapped it. So a pipe that begins within a
round trip of one that *another* session delivered still discards those packets, with a stated loss.

**A test depended on wall-clock time.** `test_saved_copy_without_the_spool_directory_is_no_loss[True-50-1]` leaves a crashed stream open, and then pipes 10 packets with the current time. If the steps
between took under 750 ms, those packets were discarded with a stated loss, which is the documented cost in [path-delay.md](path-delay.md). So it failed when those steps were *fast* (3 of 3 runs; the
captures were 0.2 s apart in the one that I read). The crashed capture is now 5 s old in the cases that leave its stream open. The assertions are unchanged, and the cases with a complete copy keep the current time.

Running the other spool tests under load showed two more that depended on wall-clock time. Each failed once, and its cause comes from reading the code.

| Test | Cause | Change |
|---|---|---|
| `test_socket_continues_the_templates_of_spooled_frames` | It replaced a killed socket on another port, so the margin discarded 10 records if the node restarted within 750 ms. | Both collectors use one port. |
| `test_spool_survives_restarts_during_an_outage` | A collector that is idle for 500 ms before its stop sends a carrier header, which the expected `next_sequence` lacked. | It allows one reported skipped header, and requires 0 valid and 0 recovered packets. |
