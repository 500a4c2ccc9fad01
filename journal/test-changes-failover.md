# Review of the test changes for standbys, hedges and zones

An independent reviewer (a model) who wrote none of these changes checked the tests that were changed, moved or deleted between 24ff88fc and 927cbc9a.

## Method

I read the diff of the changed system, console and simulation tests, the known issues, `tests/promises`, the guarantees, the benchmark's workload, and the unit tests of
`control`, `layers`, `query` and `storage`. Of the unit tests of `collector`, `ingest` and `workload` I read the removed lines. For `block` and `matrix` I rely on the authors' lists.
I did not review new tests that replace none, and did not run the old tests against the new binary. Every test that the manual names exists, and every expected failure has an entry.

## Weaker, and restored

The known issues about a slow node and a slow link were deleted once their two tests passed. But they also stated exemptions that the detector still has: the rebuild
after a failure ([which came back](hedged-shards.md#the-rebuild-exemption-came-back), without the rule for stragglers), a busy cluster, and tile copies for a congested link.
The limit of one node in eight only became one in four. One entry states these again. Its test throttles three nodes of eight, which keep all their 1,536 tiles.
The other exemptions have only unit tests, which assert them.

The moved test of two slow nodes failed twice while regression scripts shared its two cores, and passed once without them. In the second failure the nodes became
overloaded 6.8 s apart: if they are not late in the same sample, the cooldown takes 5 s of the test's 10 s.

## The collector simulation's checker

Both changes accept more. Unobserved time of a `.hdr` feed also covers the uncommitted packets that were queued directly before it. That of a stream's commit without
headers covers two periods: the one before the last discarded packet, and still the one before the feed's next packet. Both apply only after a harmful fault, and only to time
that the product has stated. To measure the effect, I counted the seeds from 0 to 999 that detect a planted defect:

| Defect | Without both changes | With them |
|---|---|---|
| Half of the unobserved time is stated | 285 | 283 |
| An abandoned stream has no loss | 38 | 38 |
| A commit lacks its first header | 122 | 122 |
| Files between two listings are ignored | 0 | 0 |

I accept both. The last row shows nothing: its own test searches 3,000 seeds. Moving a stream's period instead of adding a second one would be stricter.

## Weaker, and accepted

| Test or promise | Now | Reason |
|---|---|---|
| A feed that is too fast for any node stays with its second leader | It moves 8 times in 10 minutes, with up to 3 of 16 nodes overloaded | One cooldown replaces the rules for feeds |
| A straggler during a rebuild is overloaded (three tests) | No test, and no rule | The restored known issue |
| Feeds pause for a late window (six tests) | No pause | See `k6_overload_seal_latency` below |
| Exact shares of tiles | Within 10% while a node is down | Tiles go to their standbys |
| A planned move copies no window that commits during it | It only needs no log | The owner sends such windows |
| A truncated copy after later packets counts exactly | Refused; exact with `--overlap skip` | A lagging interface has the same bytes, and was silently omitted |
| Two slow or full disks suffice for writes | From seven nodes, three | The larger write quorum |
| `time_ranges` allows no 410 without retention | It does for a forced feed, if the range begins before the takeover ends | The checker has no lower bound, so a 410 for a range that ended before the lost period passes. `test_lost_periods.py` checks that. |
| Three tests of live collectors | The same assertions, with a reused port, a suspended collector, or a datagram that is queued earlier. The last one skips without `pidfd_getfd`. | The former orders can give a stated loss of unknown size |

The simulations of the log and of parts keep their seeds and limits, and require more copies. A quorum is not checked against zones only in the new incident that assigns them.

## The benchmark

The generator, the analysts and the probes are unchanged, and a feed's schedule is the same without rate changes. The check for lost nodes follows the applied faults, and
a fault that was not completed is a new violation. `crash` now kills near 30 s instead of the middle of the run. A short run moves the kill to the seal of a lower level, and lists that as a deviation.

## Scripts of `../shared/bugs`

I ran 42 of the 109 at ca95de75, from a copy that sends the admin headers. Three ran at once on two cores, except `k4` and `k6`, which had four exclusive ones. 39 held.

| Script | Result | Reason |
|---|---|---|
| `history/k6_overload_seal_latency` | Bug: one window of four took 7.2 s | It held in three further runs, whose slowest windows took 3.2, 3.5 and 3.6 s. Beside them, the build before these changes took 2.3, 3.7 and 2.5 s. The deleted feed pauses are the likely cause; I did not isolate them. The known issue about five overloaded nodes on one core covers it. |
| `operator/stale_summary_after_forced_takeover` | Held twice; the set-up failed twice | It erases the disks of an open segment, which are now four of seven. In the failure whose status I recorded, a closed segment of the publisher had no copy left, so the cluster was rightly not healthy. |
| `answers/feed_change_blocks_other_feeds` | The set-up fails | Two of seven nodes no longer stop a feed. `test_retirement_of_an_unreachable_feed_blocks_no_other_feed` kills three. |

`k4_seal_latency_small_nodes` held with 4.6 s of 5 s. `k9_overload_detector_suspended` held twice, because its node lost its tiles within 6 s, so it did not exercise a long rebuild.
