# Review of the test changes for the input ledger and the metadata procedures

The input ledger and the metadata mechanisms removed 188 of the 1,770 test names of 0.3.0 (a80318c), most by renaming.
A reviewer (a model) who wrote none of those changes checked that their replacements are as strict about counts.

## Method

1. I read `git diff a80318c 624f9c3f` for the changed system tests, the known issues, `tests/promises`, `docs/guarantees.md`,
   and the C++ tests of the resumer, spool, feed writer, log and simulation checkers. Of the other changed unit tests I read
   the removed lines, and of `test_etcd_startup.py` only the former expected failures. I did not review new tests that replace none,
   or the fuzzers.
2. I ran 283 cases of 0.3.0's own tests against the new binary, with a timeout of 20 s and the new admin headers, and explained
   each of the 99 failures. **This was the most useful step.** A diff shows a renamed test with a plausible new assertion;
   the old test shows what its scenario gives now. The authors' lists did not name the dropped case 1 below.
3. I ran all 109 scripts of `../shared/bugs`.

Every test that the known issues of 0.3.0 cite has a successor, or is still listed. Those that now accept less are under "Weaker, and accepted".

## Weaker, and restored

| | Test | What had changed | Now |
|---|---|---|---|
| 1 | `test_captures_that_were_collected_from_another_directory_are_no_gap` | The case "capture 1 is missing, and capture 2 is collected by name" was replaced by another. It gives no loss and 0.0001 s of unobserved time for 100 missing packets; 0.3.0 stated a loss. | Fixed by d048e5fd: `test_gap_before_a_capture_from_another_directory_is_stated_once`, with the exact period |
| 2 | `test_zeros_that_packets_follow_are_a_loss[whole]` | The file of zeros moved between two captures. As a feed's first file, it is not stated at all; 0.3.0 stated a loss. | Fixed by d048e5fd: `test_file_of_zeros_is_a_loss_only_before_the_first_capture_of_a_feed`, with exactly one loss |
| 3 | `InputResumerTest`: seven tests of reordered rotations, clock errors and truncated copies | Deleted in favour of a property test that does not have these inputs | `test_reordered_rotations.py`, with exact counts |
| 4 | `test_deleted_compressed_file_that_exceeds_its_original_is_a_loss` | It now collects the original first, so the case of two unread files was gone. | `test_unread_file_that_is_deleted_with_its_longer_compressed_version_is_one_loss`: 100 packets and one loss. 0.3.0 kept the deleted original open, and had 150. |
| 5 | `test_unread_capture_replaced_by_a_copy_without_payloads_is_no_loss` | One missing packet passed with the unobserved time of none. | It requires more. |
| 6 | `test_termination_waits_for_a_slow_spool` | "500 are in the spool" became one datagram, and nothing counted its packets. | It delivers the spool, and requires 500. |
| 7 | Promise `stated_loss` | The checker ignored `unobserved_seconds`, although it replaces checked losses. | It must be 0 in feeds without captures. Its size in the other feeds is still unchecked. |

Cases 1 and 2 were first expected failures, which passed with the binary of 0.3.0. Their tests are now in `tests/system/test_follower_gaps.py`.

## Weaker, and accepted

The design orders each of these. The first three change counts without a refusal or a stated loss, and are in the manual's undecidable cases.

| Input | 0.3.0 | Now |
|---|---|---|
| Rotations of two unnamed interfaces with equal packets, in classic pcap | 400 of 400 packets, in three tests | 300, 200 and 300. With named interfaces, 400. `test_reordered_rotations.py` has both. |
| An export that overlaps a flood by two packets | 230 new packets | 232, with `ambiguous_packets` |
| The known issue of `-i lo -i any`, in classic pcap as its test was written | 300 packets omitted | The same. Its successor uses pcapng. |
| Partly equal packets of two unnamed interfaces; a second tap or an excerpt beyond the boundary keys, without the earlier file; repeated `.hdr` content; a copy of a capture of one microsecond | Counted right | Refused; exact with `--overlap` |
| A pipe that crashes or is fenced before its first frame, followed by its copy; a copy that ends within a spooled frame | No loss | One unknown loss, with the same packets |
| An earlier sFlow capture with a later sequence number and uptime | No loss | `lost_packets`, which may be false |
| Copies that fill the gaps between spooled IPFIX pipes | Refused, or a false loss | Accepted, but no loss is retracted: the tests expect 17 lost packets where 3 are missing, and 68 where 27 are, besides unknown losses. |
| A file that is deleted unseen, or while no follower runs | An unknown loss, in some cases | Unobserved time: 1 µs if no follower reads a later capture, or for an unseen `F.gz` beside `F` |
| A start during an outage | 1.5 MiB buffered the test's sFlow | The test has 6 MiB. The excess is stated. |

Without a test now:

- A later run of a version 1 spool covers an earlier one.
- The 750 ms until the spool's first write, and the 10 s in which a follower of 4,000 files resumes. Tests assert no timing.
  I ran the old tests of the pipe's 750 ms and of both followers once, and they passed.
- Restored etcd members that are started with plain `etcd`.

`test_hdr_file_that_is_overwritten_with_records_is_read` is unchanged, but takes 20 s in both cases.

## Promises

No limit or seed of `tests/promises` has changed. The workload has two changes: each `.hdr` pipe begins at another offset, because
repeated content is refused, and a node that exits after a failed `fsync` is restarted.

The checker newly allows 410 for an expired batch, 410 for the times of a recovery, 412, the exit after a failed `fsync`, one unknown loss for each failed
pipe, and the late evaluation of a skipped interval. The designs order each. It no longer allows `overlap` for an expired batch, 404 for a repeated
revocation, or a skipped interval without retention. `no_crashes` also excepts a failed write of a segment or part file, while the issue names only `fsync`.

## Scripts of `../shared/bugs`

I ran a copy whose three support files send `If-Match` and `Idempotency-Key`; without them, admin changes get 428.
At 624f9c3f, with 2 processors each on a loaded machine, 105 of 109 held.

| Script | Result | Reason | Replacement |
|---|---|---|---|
| `collectors/restored_spool_state` | Set-up fails | It expects "2000 are in the spool", but the spool has 200 undecoded datagrams. With that text corrected, it holds with all 2,040 packets. | `test_restored_empty_spool_marks_no_new_sample_as_committed`, with exact totals |
| `storage/failed_sync_blocks_reads` | Bug | It expects reads without a restart. The node now exits, and one node of two cannot confirm the tail. | `test_cluster_becomes_healthy_after_a_transient_fsync_error[1,2,3]`: the same windows, exact, after one restart |
| `history/k4_seal_latency_small_nodes` | Bug: 5.7 s | I gave it 2 processors instead of the default 4. With 4, at 94ab020f, it holds: 2.6 s, in one run. | None needed |
| `history/k6_overload_seal_latency` | Set-up fails | It needs 3 processors. With 4, at 94ab020f, it holds. | None needed |

At 94ab020f, all 30 scripts of `collectors` held, with that one text corrected.

## Second review: 624f9c3f to e3337cc3

Another reviewer (a model), who wrote none of these changes, read every changed or deleted line under `tests`. No test of 624f9c3f was deleted,
and no packet count was relaxed. `tests/promises` only gained a check.

| Test | Change | Verdict |
|---|---|---|
| Collector simulation, unordered uploads (e09d548a) | The file of the last packet now always arrives last. | **Narrower workload, and in no author's list.** It avoided the delay below, and is restored. |
| Collector simulation, `expect_detection` (e09d548a) | It searches 20,000 seeds for an injected defect, instead of 3,000. | **Weaker, and in no author's list.** A regular run no longer has to be as sensitive. `collector-simulation.md` gives 1,154 as the highest first seed, which fits the old limit, so that is restored. |
| Three cursor tests of `test_forced_takeover.py` | A cursor with an unknown rollback also repeats window 0. | Still exact, and nothing is skipped. Followers get more repeats, which the manual states. |
| Three tests of `test_lost_feed.py` | They keep the original disk, and omit `--restore`. | Same assertions. The old set-up is now refused, which `test_disk_that_missed_a_restore_is_refused_until_it_is_erased` tests. |
| `InterfaceDiscardsOnlyThePeriodOfAnotherHostBeforeItsSession` | The boundary is 50 ms later. | Still exact on both sides, but the product discards 50 ms more. |
| `test_termination_waits_for_a_slow_spool`, `test_unread_capture_replaced_by_a_copy_without_payloads_is_no_loss`, the successors of `test_unstated_gaps.py` | More or exact assertions | Stricter |
| Compatibility fixtures, `PartAuditorTest`'s fixture, one fuzzer, renamed types | Set-up only | Equal |

I ran the six changed recovery tests as they were at 624f9c3f against the new binary. All fail for the stated reasons: three repeat window 0, and three
have a disk that missed a restore. Their new versions pass, as do the stricter system tests. I ran no C++ test, and did not inspect the two regenerated spool archives.

**The delay that the simulation avoided** was real. A follower had packets 100 to 199, and then got a file with packets 0 to 100. Its last packet was
still unsent after 23 s, and was sent, as a rotation, once another file appeared. With 2 or 20 shared packets, the count was exact without another file.
It is [fixed](directory-follower.md#late-files-and-packets): `test_last_packet_of_a_late_upload_is_sent_without_another_file`.

## Time ranges after an accepted loss

`--accept-data-loss` and forced takeovers store no lost period. After either, a sealed range of 131,072 packets is answered with 200 as sealed and empty,
with no stated loss (3 of 3 runs each). Two lost disks are outside the fault model, and the manual warns that answers can change after a forced takeover.
But it also says without exception that a sealed range never changes, and a restore answers the same case with 410. So I count it as a bug: `tests/known_issues/test_recovery.py`.
