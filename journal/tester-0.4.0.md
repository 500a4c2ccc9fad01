# Independent test of 0.4.0

An independent tester (a model) ran the unchanged programs for about 85 minutes, on three cores of a busy machine, from `2030c8d1` to `964bd7f8`.
The two later source commits before the freeze were not run. The scripts were in `/work/wt/finds` and are not in the repository.

## What was tried

The time was divided about equally between two interleaved parts.

**The runbook under load.** Deployments with TLS had 1 to 13 nodes of 192 MiB, and took about 500,000 packets/s. The tester's checker recomputed queries, drill-downs, services,
label matrices, bytes and report bounds from the sent records, compared peaks with time ranges, and repeated sealed answers after each procedure.

| Runs | Result |
|---|---|
| Restart, replace, add, drain, zones, etcd rebuild, restores of full backups and of summaries, certificates, tokens, and replaced and moved etcd members | No wrong or changed answer |
| Seven random sequences of procedures, kills and pauses, of 200 to 420 s. Three had `max_cell_count` of 3 or 4, and two had lengths near 2^24. | The same |
| 16 restores to 1 to 5 nodes, of backups that were taken during those faults | Each had every earlier acknowledged batch, and an equal report |
| Ranges of 330 million packets during restarts, a disk loss and a drain; backups under retention; backups of the data of 0.1.0 to 0.3.0 | Exact |

**Collectors,** with Debian 12's tcpdump, dumpcap and rsync on veth pairs. About 175 followed directories covered rotations, rings, compression, uploads, kills, pauses and node restarts.
Packets, bytes and ports were exact, or a loss was stated, except for what rsync never uploaded and for the first lead below. Interfaces were exact under TSO, GRO and VXLAN, apart from find 1.
`skipped_by_reason` (1,399 windows) and `analyze --from` and `--to` were exact.

**A mistake:** until minute 68, the load's frames were too small to be split, so those runs had no parts. A scenario that should have lost parts, and did not, showed that.
The maintenance, zone, restore and summary scenarios and two of the random sequences were then run with parts. Certificates, retention and the forced takeover were not.

## Finds

Each repeated, and passed without its trigger.

| | Find | State |
|---|---|---|
| 1 | With `--decapsulate` and UDP GRO, all datagrams of a merged packet counted as the first inner packet, or only once in a file, without a stated loss. | Fixed in `dccebeaf`; rerun |
| 2 | After a forced takeover that lost a closed segment, every backup failed without a manifest, the cluster never became `healthy`, and reports of that period got 500. | `1ec10a90` writes the backup; rerun. The rest is a [known issue](../docs/known-issues.md). |
| 3 | If a restore's clock preceded that of an earlier recovery, reports never counted a packet again. | Fixed in `a47ad7e8`; rerun |
| 4 | A follower that restarted on over 4,096 files stated a false loss for each collected file that was deleted during its first pass. | Fixed in `6978d6f4`; rerun |
| 5 | After an etcd rebuild, a pipe that was idle before it ended counts as an unknown loss. | A known issue |

## Leads

- One follower of 4,500 files, on overloaded cores, was stopped while it lacked 10,120 packets, with no stated loss. Its progress lines suggest that it was only behind, but its directory was
  already deleted. Two runs on idle cores with a longer wait were exact.
- For windows in `lost_ranges`, drill-downs and label queries got 500 `data_loss`, and plain queries 410 (one run).
- `--mtu` undercounts a file's TCP segments if the MSS is below the MTU, and states no loss: 831 of 2,262 at an MSS of 536. Merged UDP below 1,500 bytes counts once.
- If a pipe's collector is paused, tcpdump drops packets, and the feed states neither a loss nor unobserved time. pcap records no drops.
- A followed file that ends within a record, and is then replaced by the ring's next capture, states no loss (`rsync --partial`, interrupted).
- By reading, a restore marks the last 60 s before the backup as lost for idle and retired feeds too. `silent_feeds` was empty directly after a restore.
- Not tested: VLAN, GRE and IP-in-IP devices, which the kernel lacked; BIG TCP; sFlow and IPFIX; partitions and power loss; a rolling upgrade.
