# Rebuilding the tiles of a failed node

## Problem

`crash` requires every level to be answerable within 5 s of the kill. At 200 million packets/s on an
idle machine, merged level 27 took 5.1 s and queries exceeded 1 s for 15 s. The rebuild covers one
level-27 window per feed in a 25 s run (2,150 million packets, 1.6 GB of frames) and two in the full
60 s run, so a short run understates it by half.

All runs below shared 32 vCPUs with other work, at load averages of 50 to 120. The full-size runs
were overloaded before the kill. Their times show little, so scanned packets
(`tile_scanned_packets_total`) and bytes read (`/proc/PID/io`) were sampled each second, and a
temporary log line recorded each scan and each shard's wait for layers.

## Causes and changes

| Step | Cause | Change |
|---|---|---|
| 1 | A scan summed and cached all tiles (5.6 MB) to supply a sixth of them, and each of five owners filtered all of it. | The request names the tiles that moved, and blocks are filtered before the sum (0.94 MB). |
| 1 | A cached level-20 delivery matched only an equal tile set, so after a move none matched. | It supplies the tiles that it has. |
| 1 | The level-20 layer that was then scanned split later covers into gaps that no held level-22 or level-25 layer fitted, so held tiles were scanned again. | Covers take large layers first, across tile sets. |
| 1 | A rebuild continued after its tiles had moved back. | It skips them. |
| 2 | An owner that lagged by 1 s found the others' scans expired. | Scans of moved tiles have their own cache, for 5 s. |
| 2 | A frame ends just after a multiple of 2^21, so each 2^22 scan read three frames instead of two. | Adjacent scans do not read at the same time, and a read omits a cached last record. |
| 2 | The failed leader's feeds refused their first scan during the takeover, and were retried only after all other feeds. | A step retries for 1.5 s. |
| 3 | One follower ran half of all scans (115 of 228), from disk, although leaders cache recent frames. | The leader scans, unless it is dedicated to its feeds. |
| 4 | The failed leader's feeds come from disk and finish last. Each scan made three or four serial reads. | One read per range. |
| 5 | Owners share scans, so the limit of 64 steps per owner was 64 scans per cluster. On 30 machines, a rebuild took over 6.8 s after step 3. | The limit grows with feeds and owners. This follows from the code; its gain was not measured here. |

The changes within a step were not measured separately.

## Measurements

`crash --rate 200M --duration 25s`, one run each. Counts cover the rebuild and include about 50
million packets/s of scans for small queries. Other work landed between these runs.

| | Slowest rebuild | Scanned packets | Bytes read | All levels recovered |
|---|---|---|---|---|
| Before | 15.9 s | not sampled | about 5 GB (whole machine) | 29 s |
| Step 1 | 14.8 s | 3,600 million | 4.6 GB | 25 s |
| Step 2 | 7.2 s, and 6.7 s with logging | 3,400 and 2,700 million | 3.4 and 2.4 GB | 21 and 19 s |
| Step 3, `--duration 35s`: twice the packets | 7.1 s | 4,600 million | 1.0 GB | 16 s |

A quarter of the scenario (`--rate 50M --feeds 4 --analysts 75 --duration 35s`) mostly fitted beside
the other load. It rebuilds 1,070 million packets. Old and new alternated, and differ only in steps
1 to 3. Counts cover the whole run, including queries and the repair of log copies.

| Seed | Slowest rebuild, old / new | All levels recovered | Scanned, millions | Read, MB | Node CPU, s |
|---|---|---|---|---|---|
| 1 | 2.6 / 2.2 s | 2.5 / 2.2 s | 1,745 / 1,576 | 2,008 / 962 | 123 / 99 |
| 2 | 2.4 / 3.4 s | 2.6 / 3.5 s | 1,598 / 1,527 | 1,716 / 750 | 97 / 84 |
| 3 | 1.1 / 1.3 s | no slow query | 1,695 / 1,563 | 1,835 / 728 | 88 / 112 |

Reads fell by more than half, but at this size time did not improve beyond the noise, and two of the
three new runs were slower. Their last second or two was one feed, read from a contended disk at 40
to 80 MB/s, which led to step 4. With it, seed 2 took 1.9 s in one run. A run with checks matched the
oracle in all 149 answers, through level 27.

## Wrong guesses and failures

- Blocks were not decoded once per survivor. After step 1 the excess was 1.7 times, not 5.
- Step 1 alone gained no time. The cache's timeout and the disk mattered more than its size.
- The first retry rule continued only while other steps finished within 200 ms. Under load none did.
- `nice -n -10` did not isolate a run from the other load.
- A node that returns from a pause already asked only for its gaps.

## A starved cluster never finished

With 8 nodes on one core, the promise check (seed 105) got no level-27 answer for over 140 s. There were
three causes, each hidden by the one before.

| Cause | Evidence | Change |
|---|---|---|
| A scan timed out after 10 s, and the next replica repeated it | To rebuild 746 million packets on a fraction of a core, nodes had scanned 1,063 million after 152 s, and none had finished. | A scan runs while its node answers pings. |
| After 60 s, tiles no longer counted as moved, so each owner scanned all tiles by itself | Without the timeout: 854 million after 147 s, unfinished. | The period restarts while a rebuild runs. The next run had scanned 726 million when it was stopped at 147 s. |
| An abandoned evaluation kept scanning, and held 8 MiB meanwhile | The check still failed, with 429 at 400 of 402 MB. About 50 waiting shards explain that; they were not counted. | A closed shard cancels its scans, and reserves memory only once it has its layers. |

The timeout had been the only limit on abandoned work, so removing it made the third cause worse.

With these changes the check passed 67 of its 72 faults. The next rebuild ended after 105 s, but the
answer still missed the 120 s limit. On the shared core the controller had spread the nodes' percentages
from 18 to 100, and a planned move had added 581 tiles during the rebuild. Moves now wait for rebuilds.
A last run on one core, at a load average of 190 to 270, was stopped for lack of time after 25 faults.
No wait had timed out, but rebuilds took up to 175 s. New kinds of fault had changed the seed's sequence.

## Cost and order

On a busy machine a rebuild took 5.2 ns per packet, of which decoding was only a sixth. Filtering tiles
cost as much, and page faults and merges most of the rest.

| Change | Gain |
|---|---|
| Copy a sparse selection link by link | Filtering a sixth of the tiles: 2.2 ns per link instead of 3.6 to 4.0 |
| Filter each group while decoding | Decode and filter: 6.1 ns per link instead of 6.8 |
| Skip a window that stops being required during the rebuild | Up to half of the packets; not measured |
| Scans for analysts overtake the rebuild; three times the admission slots for 4 s | Not measured separately |
| Give the tiles to 10 nodes instead of all | A third of the requests on 32 nodes, by count |
| Choose the least busy 10 | See [failure-detection.md](failure-detection.md#silent-failures-at-peak) |

`crash --rate 224M` on a machine that lost about 7 cores to other work was invalid: the rebuild took
3.7 s (1.4 s in an earlier run) and three classes had a p99 of 1.0 to 1.6 s. Some queries took over 1 s
before the kill too.

## Not built

- Keeping each leader's deliveries for two level-27 windows. They are already split by owner, so a
  rebuild would decode only the lost part, but they take 190 MB per feed at all times.
- A second owner per tile. It doubles deliveries, merges and layer memory.

A further run of seed 105 on `1886d46`, with 8 nodes on one shared core and the extended list of faults,
again violated `recovery`: after 32 faults, `level=27&index=open` had no answer for 122 s.

## Repeated scans after overlapping failures

A shorter reproduction of seed 105 preloads 700 million packets on several cores, and then confines all
processes to one. The trigger is `only_reserve_free`, which pauses all nodes in turn. A debug log then
showed scans of about 9,400 million packets for a log of 900 million.

| Cause | Change |
|---|---|
| An owner scanned a range once for each missing fragment of its tiles | Gaps are merged into disjoint ranges. |
| An outdated rebuild pass ran to its end | A further move ends the pass. |
| Each waiting evaluation queued its own scans, which outlived it | A node limits its requested scans, and drops those no longer needed. |
| A handoff asked for parts of merged layers, which donors no longer hold, and then read the log | Such layers are copied whole. |
| Owners with different moved tiles chose different replicas, so a range was scanned up to eight times | The leader scans the tiles of all running rebuilds together, or all tiles if those are over half. It keeps the result for 2 minutes instead of 20 s. |
| The probes of waiting evaluations took 15% of the core | Their interval grows to 10 s. |

The changes were not timed separately. A worker at normal priority gained nothing in one run. The short
reproduction failed on three intermediate builds, and passed on three and on the final one.
**The full command still fails.** Before the changes, and with an intermediate build,
it ended at fault 32 of 72. With all of them it passed that one, and ended at fault 35: an interrupted
drain, flipped bits and a power loss at once. `level=27&index=open` then had no answer for 122 s.

That run did not hang. Scans and merges advanced in every 10 s sample, but the eight nodes' workers got
7 to 16% of the core together. Their event loops took about half, and etcd 19%. Status was healthy, and
every other promise held. The check was left unchanged. Starvation is not the only cause: large ranges
are still scanned about twice, and a planned move of 3,684 tiles hit the fixed 3 s handoff timeout, which
caused rebuilds of 20 to 43 s. That timeout is the first suspect for fault 35; this is unverified.

Large scans of windows that only the log holds now rotate among the replicas and read shared boundary
frames once. The busiest replica's share of the scans fell from 75% to 34%, but a loaded machine showed
no gain: a level-27 `scan` window took 1.25 to 3.28 s against 0.95 to 2.89 s before, and `backbone`
0.59 to 1.02 s against 0.43 to 0.94 s. The estimated floor for `scan` is 0.6 to 0.8 s, for 627 MB at
1.3 GB/s and the evaluation. The query read 841 MB, probably because of hedged reads.
