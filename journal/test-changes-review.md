# Independent check of changed tests

A reviewer (a model) who wrote none of these changes compared each test with its earlier form. "Weaker" means that the new test
accepts a defect that the old one rejected, beyond an intended change of the product.

## Before 0.2.0

| Commit | Change | Verdict | Now |
|---|---|---|---|
| 28a9227 | The controller's simulation kept a threshold of 35%; the product's became 70%. | Weaker: one case ran the product's value. | Each `LoadControllerTest` runs at both. `PlacementSettlesAtTheDefaultThreshold` runs the random disturbances at 70%. [One variant fails](bugs/bug-busy-cluster-never-settles.md). |
| 28a9227 | No second node had to be overloaded after a rebuild. | Weaker | The assertion is restored, and passes. |
| 5355dd5 | Exact tile balance of 60 nodes became within 10%. | The tolerance is the product's rule above 20 nodes. Weaker otherwise: leaders and the publisher went unchecked. | Those checks are restored. `TwentyNodesAreExactlyBalancedWhileNoNodeIsDown` is the old test at the largest size that is exact. |
| 5355dd5 | A busy owner withholds credit. | As strict: exact values of the new rule. | |
| 719e821, 45ae591, b2c3d26 | The overloading delay went from 0.3 s to 0.6 s and 1 s. | It follows the product. Weaker: any limit for a sudden delay between 0.3 and 0.6 s passed. | `SuddenDelayOverloadsANodeFromHalfASecond` separates 0.49 from 0.51 s of simulated time. A steady delay under 1 s overloads no node, as docs/membership.md says. |
| 6c2981e, 42e5945 | Manifest reads and recovery were checked only for the second new leader. | Weaker | Both leaders are checked. The first may read more only if it removes parts that late repairs left, as with seed 1403 ([accepted](part-audit.md)). Seeds 0 to 15,999 pass. |
| 1d03a23 | Any error but `kFenced` passed. | Weaker: a permanent error passed. `kTimeout` alone was wrong, since opening a session returns its last cause. | The writer must retry, and the result and each cause must be `kUnavailable`, `kTimeout` or `kNotLeader`. |
| b8af8c8 | A rebuild slowed one node instead of ten. | Weaker: the case of ten was lost. | Restored as `RebuildThatSaturatesItsReceiversRelievesNoNode`. |
| f15545f | Tests of dedicated, preferred and heavy feeds were removed. | As strict: the features were removed. | |
| f15545f | `AtMostOneNodeInEightIsOverloaded` moved to the detector's tests. | As strict: it names the two nodes. The old scenario, 6 slow nodes of 16, now overloads none by design (`DelayOfManyNodesOverloadsNone`). | |
| b3e52e5 | The short promise run ignores `seal_latency`. | Nothing was lost: that commit added the check, and CI asserts no timing. | Unchanged. The long run still times only one level-17 window of feed 0 per recovery, so it says little about other feeds and levels. |

## Since 0.2.0 (328751a)

Checked up to 80917e4.

| Test | Change | Verdict | Now |
|---|---|---|---|
| `ReplicaTest.FullDiskIsTemporaryAndFailedSyncIsPermanent` | A probe succeeds after a failed sync. | As strict: the old expectation was [the bug](bugs/bug-failed-sync-blocks-reads.md). Appends must still fail, the copy must be corrupt, and a fence must stop probes. | |
| `test_every_interface_selects_the_same_range` | It no longer pins its open range. | Weaker: no test pinned a time range successfully. | `test_pin_selects_a_sealed_range_again` |
| `test_selectors_choose_the_cut_and_urls_restore_it` | Anything could follow `~` in the pin. | Weaker | The whole pin is compared. Only feed 0's silence, which depends on time, may vary. |
| `test_peak_of_a_short_scan_opens_its_time_range` | The URL also has `resume`. | As strict | Its value is checked too. |
| `test_names_are_saved_once_the_disk_accepts_them` | 503 instead of 200 while no disk has the name. | The refusal is the fix. Weaker: no request had to succeed. | A repeat must give 200 once the name is saved. |
| `SpoolTest.DamagedFrameIsNeverSentAndCountsAsLost` | Intact frames are delivered. | Weaker: the log's content went unchecked. | The content is compared again. The first of three frames is still the damaged one. |
| `test_spooled_frames_that_another_writer_displaced_are_delivered` | They were stated as lost. | Weaker: the collector's own count of losses went unchecked. | It must report none. |
| Reference captures in `test_input.py` | They use `--sflow-direction both`. | Weaker: the default options went unchecked. | `test_default_options_omit_only_a_duplicate_egress_sample`. By default, sflow-flow-samples.pcap gave 4 packets then, and its reference value is 5. |
| `test_field_inputs_give_their_values`, two `IpfixTest` cases | They state a sampling rate. | As strict: another test expects the refusal without one. | |
| `ReadsConcatenatedPcapFiles` | Its empty packet has a timestamp. | As strict: another test expects the error for a header of zeros. | |
| `OnlyALeaderWithAQuorumRefusesAnUnexpectedSequence` | A shorter log gives `kGap`. | Stricter: it checks both directions. | |
| `InputResumerTest` | Cursors may have 320 bytes instead of 64. | As strict: both are the protocol's limit. | |
| `TakeoverAfterTwoLostDisksNeedsOperator` | It expects that the takeover was forced. | Stricter | |
| `REMOVED_MEMBERSHIP` in `test_recover.py` | Another tag follows. | As strict: it still excludes `is_repair_pending`. | |
| The log simulation's `History` | It compares a head with the previous one. | As strict: the epochs differ only after the metadata is erased. | |
| `EvaluationsThatNeverEnd...`, the publisher simulation | 30 rounds instead of 42; retired feeds close. | As strict: the tolerance is the same, and neither frontier may be stale. The seeds draw other schedules. | |
| `PeerWithoutExtensionsGetsNoFlag` | Removed | As strict: such a peer is refused, which is tested. | |
| `AuditFileTest`, `PartStoreTest`, `test_openapi.py` | New interfaces and helpers | As strict | |

No limit, workload or seed of tests/promises changed.

## The two changes of 85b6ac0

A reviewer who did not write them decoded sflow-flow-samples.pcap with a separate script.

| Sample | Data source | Input port | Protocol | By default |
|---|---|---|---|---|
| 1 | 28 (egress) | 27 | IPv6 | Counts |
| 2 | 25 (egress) | 49001 | IPv4 | Counts |
| 3 | 27 (ingress) | 27 | IPv6 | Omitted since 85b6ac0, because sample 1 counts instead |
| 4 | 28 (ingress) | 28 | IPv4 | Counts |
| 5 | 28 (egress) | 27 | IPv6 | Omitted |

- `test_default_options_omit_only_a_duplicate_egress_sample`, from 4 to 3 packets: right for `once`, and as strict.
  Samples 1, 3 and 5 have one link but different TCP sequence numbers, so **two real packets are omitted, not copies**.
  But two samplers drew them from the same traffic, and its estimate may use only one: port 27 has one ingress sample.
  The former 4 depended on the order of the samples. The reference counts records, so its `total_packets` of 5 needs
  `--sflow-direction both`. The other seven values equal the reference. Neither version checked those; the test now does.
- The change behind it had a defect: a replaced ingress sample marked its source as having excluded samples, which made
  every later gap an unknown loss. That is fixed; `test_gap_is_measured_after_a_leading_egress_sample` failed before.
- `SflowTest.UnknownAndMalformedElementsDoNotHideTheirNeighbors`: right, since a flow sample is one packet. Its assertions are
  the same, but no malformed record followed a counted header any more. `MalformedRecordAfterTheCountedHeaderIsReported` restores that.

This review also found that [a busy cluster did not settle](bugs/bug-busy-cluster-never-settles.md).

## Repeated inputs and files between two listings

- `ResumesVersion1CursorEvenIfSomePacketsAreNowDecodedDifferently`: stricter. It keeps its assertion, and also requires the refusal of a changed input.
- The tests of a buffered pipe's copy, a changed capture of 0.1.0 and a file deleted between two listings moved to `tests/system`. They are stricter: they assert exact counts, for more triggers.
- `test_hdr_file_counts_once_after_retention` moved too, and is as strict. Its 20 files instead of 40 still exceed a checkpoint's 16 cursors, and every attempt must send no packet.
- `test_filtered_copy_counts_once` now deletes the original, which is the case that is still open. `test_filtered_copy_beside_its_original_is_refused` has the earlier case.
- `expire_first_window` had been given a smaller workload and a lower `retention_floor`, with which `test_frames_whose_cursor_may_have_expired_are_sent_only_with_replay` failed. It is restored.
