# Tests for the cluster's known issues that had none

An engineer (a model) who wrote none of this code tried to reproduce the entries of "Without a test" that concern nodes, clocks and etcd. Most had been found only by reading.
Each test in `tests/known_issues` fails at its `check_promise`. Those in CI did so in 10 of 10 runs, with 14 workers on two cores. The slow ones ran one to three times in their final form.

## What differs from the entries

| Entry | Result |
|---|---|
| `up --base-port 0` finds no range if ephemeral ports begin at 16384 | **No bug.** 0d5e8657 fixed it three hours after the journal recorded it. With each of the ranges from 16384 to 32767, 60999 and 65535, six simultaneous clusters started. |
| With cells, a job replaces a failed holder only through etcd | **Not reproduced.** On nine nodes in three cells, with etcd paused and a holder of every frame killed, a job of 629 million packets was answered in 4.6 s. By reading, a job needs over min(memory / 2, 2^32) packets per node, and holders take under min(memory / 12, workers × 2^24) per cell. Both hold only above 256 worker threads per node. |
| A rebuild forgets accepted losses beyond 128 ranges | **Not reproduced** with 129 and 140 ranges: the cluster stayed `healthy` for the 5 and 10 s that I watched, with the same last range. The 500 is real, with or without a rebuild, and begins at the 128th range. |
| etcd cannot start or join with two failed name servers | Three members restarted in 2.2 s. Only a join fails. Search domains were not tried. |
| An evaluation runs on two coordinators on saturated links | Three queries of 25 to 28 s at 5 Mbit/s had one evaluation each. But one whose exchange needs 90 s had no answer after 180 s. On three nodes that happened in two of four runs; the others took seconds, probably because one node has all packets. |
| Repair runs at 4 MB/s | On eight nodes: 33 MiB/s on three cores, 21 on one, and 8 to 11 on one beside a saturating ingest. |
| Rankings by bytes miss 1 s | With 2^26 packets of attacks on three cores, bytes took 0.4 to 0.9 s, and the services of `0.0.0.0/0` 1.9 to 2.1 s. |
| A mirror lacks parts | The count shows it: a hedge made the mirror fetch 12 parts, against none without dropped parts. |

## Wrong guesses

- 0.3.0 does not repeat an interval while its clock is behind, because it then takes the whole tail. The clock must return, so that the intervals below the floor are cut late.
- A delayed join needs a node that was listed with the higher range. Otherwise its downgraded process commits nothing itself, and waits for the same delayed writer.
- `query_evaluations_total` and `evaluation_retries_total` do not count the restart after a timeout, so the test of saturated links needs a time.

Not tried: 680 nodes, a cold start of 400, a rebuild's end on two disks, two intervals after a step of over 10 minutes, and the 6 s after a POST.

## Weakened checks that had not been restored

| | Outcome |
|---|---|
| The simulated overload | The limit per seed is back as an expected failure, which searches 100 seeds for one that exceeds it; seed 0 does today. A seed takes up to 11 s, so CI skips it, and keeps the pooled test. |
| D5 | Not restored. 0.3.0 avoided the publisher's group for the same reason, and had no rollups. A random loss of acknowledged batches needs a checker that models truncated logs. Damage is drawn from all disks up to eight nodes; beyond that, a nearly empty disk shows no pass of the scrubber, for which the fault waits. |
| D8 | Two strict forms are now expected failures: a time shortly before a rebuild that lost nothing gets 410 (200 after a plain restart), and a node that has exited after a failed `fsync` does not return without etcd. The record of an expired batch is deleted, so its repeat cannot be recognized. The 412 is the defined answer to concurrent changes. |
| D9 | No test was changed. 0.3.0's violating run is `test_eight_nodes_on_one_core_recover_within_120_seconds`. |
| D13 | The former bound of `RecoveredFloorTest` contradicts the rule that the newest closed segment stays, and its fixture cannot hold a roll. The log simulation checks the floor of a rebuild in `storage_checker.cc`; I did not count its segments that grew during a roll. The 750 ms are a known issue of collectors. |
| D16 | The three set-ups assumed behaviour that changed on purpose. All four scripts hold; the fourth's trigger is in `test_large_rpc_messages_of_a_token_are_not_allocated`. |

## Review of changed tests

| Change | Verdict |
|---|---|
| 34560586: additions to `test_recover.py` and `test_audit_damaged_disk.py`; `test_stale_expected_keys_do_not_make_a_listing_complete` | Stricter |
| 34560586: `test_backup_succeeds_beside_nodes_that_were_drained_while_down` became an expected failure | Right for a fix that was undone. It lost its reveal and the check of the listing, so a backup without the record would pass it. It has since returned to `tests/system` with both. |
| 34560586: `test_revocation_succeeds_after_recover_with_half_of_the_nodes_drained` lost its check of the listing | **Weaker,** and no expected failure replaced it. It is now `test_audit_listing_after_a_rebuild_needs_no_drained_node`. |
| bed1d352: `test_rollback_caches.py` waits after the restart, where it waited before and asserted after | **Slightly weaker:** it passes if one node has saved the count and the others learn it again. It still fails if all begin at 0. The former form passed 8 of 8 runs, five under load. Nothing records why it was changed, so I did not put a possibly flaky form back into CI. |
