# Journal

One file per design decision: the problem, the options with their numbers, and what failed. Entries describe the code of their
day, and [source-layout.md](source-layout.md) maps their paths to today's. [`bugs/`](bugs) has one note per bug.

## Matrices and frames

| Entry | Outcome |
|---|---|
| [matrix-family-and-distribution](matrix-family-and-distribution.md) | Hierarchical hypersparse arrays, distributed by link hash, so no row or column is hot |
| [merge-kernel](merge-kernel.md) | SIMD merge and split kernels, with one scatter for any number of owners |
| [block-format](block-format.md) | One block per level-20 window, with a count per level-17 slice |
| [frame-builder](frame-builder.md) | Aggregate first, then anonymize and sort only distinct links |
| [cache-resident-builder](cache-resident-builder.md) | The builder works on buckets that fit in the cache |
| [flat-frames](flat-frames.md) | Cheaper and smaller frames for scans; collectors always pair windows |
| [split-frames](split-frames.md) | The builder encodes one part per owner directly |
| [paired-aggregation](paired-aggregation.md) | Both windows of a block are aggregated together; links are not kept across frames |
| [frame-size](frame-size.md) | A frame ends at the highest window boundary within 250 ms, which halves its messages |

## Collectors

| Entry | Outcome |
|---|---|
| [capture-input](capture-input.md) | Own capture parsers, with fast paths for common packets |
| [live-capture](live-capture.md) | Interfaces are read from a kernel packet ring |
| [record-pipeline](record-pipeline.md) | Records are admitted before they are decoded |
| [input-ledger-log](input-ledger-log.md) | The input ledger commits in the feed's log, with the packets |
| [input-admission](input-admission.md) | One function without I/O skips a record only if it is proven present |
| [evicted-inputs](evicted-inputs.md) | Short digests recognize copies of 65,536 evicted `.hdr` inputs |
| [in-place-uploads](in-place-uploads.md) | A file that still ends with its earlier content is not read |
| [undecidable-defaults](undecidable-defaults.md) | Equal packets of unnamed interfaces are refused; proofs for the other defaults |
| [recognizing-packets](recognizing-packets.md) | Recognition by timestamps and cursors; replaced by the ledger |
| [legacy-cursor-import](legacy-cursor-import.md) | Cursors of releases up to 0.3.0 become ledger entries |
| [directory-follower](directory-follower.md) | A missing capture is a stated loss, and pauses prove nothing |
| [collector-spool](collector-spool.md) | Frames wait in memory, then on disk, and are sent once |
| [stream-spool](stream-spool.md) | Streams are spooled undecoded and encrypted, from their first byte |
| [keyless-collectors](keyless-collectors.md) | Raw frames go to up to 32 nodes in turn |
| [lost-packets](lost-packets.md) | Losses are stored with the batches, and stated in answers |
| [sampling](sampling.md) | How sampled feeds count, alone and with other feeds |
| [exporter-snapshot](exporter-snapshot.md) | One sample decoder, whose state commits with its packets |
| [sflow-repeated-traffic](sflow-repeated-traffic.md) | Traffic that two samplers see is counted once |
| [path-delay](path-delay.md) | Handovers between live collectors that receive a packet at different times |
| [idle-streams](idle-streams.md) | Unobserved time and losses of an interface or a socket without packets |
| [continuity-proofs](continuity-proofs.md) | What proves that a collector has missed nothing, and repeats nothing |
| [exporter-restarts-and-directions](exporter-restarts-and-directions.md) | Restarts of IPFIX exporters across a crash, and samples of both directions |
| [sample-proofs](sample-proofs.md) | A sample is omitted only with a proof; the undecidable cases |
| [handover-rule](handover-rule.md) | One rule for every change of a feed's observation point |
| [interface-drops](interface-drops.md) | The counters of drops before a capture socket |
| [collector-simulation](collector-simulation.md) | Seeded capture programs, crashes and outages account for every packet |

## Ingest and storage

| Entry | Outcome |
|---|---|
| [exactly-once-ingest](exactly-once-ingest.md) | Sequence numbers and digests; one refusal voids a pipeline |
| [raw-batch-delay](raw-batch-delay.md) | Small HTTP batches wait briefly to share a frame |
| [acknowledgement-gap](acknowledgement-gap.md) | Frame ages and takeover steps that shorten the gap |
| [data-path](data-path.md) | One part per owner plus parity: the shuffle is the replication |
| [fast-feeds](fast-feeds.md) | Striping and delegated splits; removed when parts came |
| [log-members](log-members.md) | From seven nodes, three of four members commit; five buy no more tolerance |
| [log-replication](log-replication.md) | Segments with quorum writes, rolls and takeovers |
| [simulation](simulation.md) | The log's state machines run in a seeded simulation |
| [segment-writes](segment-writes.md) | Each write has its own checksum seed, so corruption differs from a torn write |
| [segment-reuse](segment-reuse.md) | Expired segment files are overwritten instead of deleted |
| [part-store](part-store.md) | Parts share files and syncs; deletions are not logged |
| [part-index](part-index.md) | The index of old parts is unloaded, so memory is bounded |
| [long-retention](long-retention.md) | Segments and files grow with the data, and a start reads a catalog |
| [part-audit](part-audit.md) | Leaders reconcile manifests with the holders' lists, and plan repairs |
| [lost-parts](lost-parts.md) | A frame without enough parts is kept, and the live view and followers pass its accepted loss |
| [free-space](free-space.md) | Copies are placed by free space, so a small disk fills last |
| [failed-disk-repair](failed-disk-repair.md) | Copies leave a disk whose sync failed |
| [exit-after-failed-sync](exit-after-failed-sync.md) | A node exits after a failed sync |
| [disk-roofline](disk-roofline.md) | One machine's rate is limited by its disk |

## Layers

| Entry | Outcome |
|---|---|
| [cascade-levels](cascade-levels.md) | Owners keep levels 22 and 25 ([the candidates](cascade-candidates.patch)) |
| [packed-layers](packed-layers.md) | Every layer of the cascade is packed |
| [merged-windows](merged-windows.md) | Feeds are summed for each query; no merged layers are stored |
| [scan-memory](scan-memory.md) | Scan layers merge once, to level 22 |
| [unequal-memory](unequal-memory.md) | Sizes that cross nodes follow the lowest budget; the bound of each `force_reserve` |
| [cache-eviction](cache-eviction.md) | Caches evict by memory and value instead of age |
| [tile-moves](tile-moves.md) | The new owner copies layers before a planned move |
| [tile-rebuild](tile-rebuild.md) | A lost node's tiles are rebuilt from the log and parts |
| [standby-layers](standby-layers.md) | Owners push level-25 layers to standbys; one catalog finds layers and directs old cuts |
| [tile-loops](tile-loops.md) | The tile service on one loop per group of feeds; queries that wait for a rebuild lost |
| [part-mirrors](part-mirrors.md) | A standby with all levels wins on one machine and collapses at full size, so it is off |

## Queries

| Entry | Outcome |
|---|---|
| [exact-top-k](exact-top-k.md) | Bounds from sketches, then an exchange of the contenders' totals |
| [evaluation-cost](evaluation-cost.md) | Kernels on 32-bit columns; reuse between cuts was only estimated |
| [differential-scans](differential-scans.md) | Updating the scan of a similar cut, remembered contenders, and when an answer moves the open cut |
| [layer-marginals](layer-marginals.md) | Row and column totals per layer were slower and were reverted; where the links of evaluations come from |
| [exchange-and-shard-cost](exchange-and-shard-cost.md) | Cheaper full exchanges, and a lower fixed cost per shard |
| [flat-traffic](flat-traffic.md) | Scans and floods are evaluated in memory-bounded rounds |
| [publisher](publisher.md) | Frontiers and summaries are records of one replicated log |
| [horizons-in-seconds](horizons-in-seconds.md) | Summaries are evaluated in a pipeline, and the last 5 s stay in memory at any rate |
| [query-loop](query-loop.md) | Queries have an event loop without bulk data |
| [query-recovery](query-recovery.md) | Full admission queues shed load after a stall |
| [time-ranges](time-ranges.md) | The semantics of `from`, `to` and `follow` |
| [long-ranges](long-ranges.md) | A range that exceeds the memory is summed into spill files by a job |
| [cursor-frontier-ids](cursor-frontier-ids.md) | A cursor names its frontier, so a rollback is detected |
| [history-peaks](history-peaks.md) | Peaks of fixed intervals are stored in an index |
| [deferred-peaks](deferred-peaks.md) | A skipped interval is evaluated later |
| [rollups](rollups.md) | Bounded rankings of each interval add up to reports of a year |
| [drill-down](drill-down.md) | Rows, columns and heat maps are selected from the owners' layers |
| [labels](labels.md) | Label tables are records of a log, and shards return the totals of all labels |
| [label-layout](label-layout.md) | A table's columns are chosen by names or by all rows, or it is refused |
| [cluster-clock](cluster-clock.md) | Times come from the median of five clocks, and late frames get further rollups |
| [frame-times](frame-times.md) | A frame's time after most clocks step back |
| [bytes-and-ports](bytes-and-ports.md) | One optional table per layer; two to three times the CPU time, above the targets |
| [attacks-with-ports](attacks-with-ports.md) | Work is sized by links and services, and flat rankings use the exchange |
| [skipped-packets](skipped-packets.md) | Counts by reason at each window boundary, in the frame's tables |
| [partial-window-reads](partial-window-reads.md) | Small windows are decoded from cached parts in a few jobs, instead of a step per feed |
| [export-pipeline](export-pipeline.md) | Exports stream in pages, with bounded memory |
| [shard-admission](shard-admission.md) | Each node admits its shards, and a live selector has one evaluation per level |
| [omitted-exchanges](omitted-exchanges.md) | Larger jobs and omitted exchanges gain a tenth; why the scan cannot be halved |
| [volume-speed](volume-speed.md) | One aggregation for links and volume, and SIMD kernels, save a third |

## Membership and placement

| Entry | Outcome |
|---|---|
| [failure-detection](failure-detection.md) | Ring heartbeats, with witnesses before a mark-down |
| [failure-domains](failure-domains.md) | Copies and parts are spread over zones |
| [capacity-placement](capacity-placement.md) | A controller moves tiles off slow machines |
| [load-shedding](load-shedding.md) | Slow machines get fewer copies and splits |
| [late-nodes](late-nodes.md) | Without a second copy of layers, going around a late node caused a collapse |
| [hedged-shards](hedged-shards.md) | Late shards and parts go to standbys, within budgets; one table of peer health |
| [relay-groups](relay-groups.md) | Relays bound a node's connections in large clusters; replaced by cells |
| [cells](cells.md) | Above 32 nodes, a frame has one part per cell, and holders answer small cuts |
| [four-hundred-nodes](four-hundred-nodes.md) | Rebuilds no longer keep slow nodes in their roles, and tiles move within a cell |
| [overload-control](overload-control.md) | Shares follow speed, tiles move only with room, and ad hoc work is shed first |
| [bounded-recovery](bounded-recovery.md) | Budgets, leases and adaptive timeouts keep an overload from feeding itself |
| [lagging-nodes](lagging-nodes.md) | A slow node loses its logs first, and reliefs have no cooldown |
| [rows-and-idle-costs](rows-and-idle-costs.md) | What 400 nodes spend their time on, and why holders use fewer rows |

## Metadata and recovery

| Entry | Outcome |
|---|---|
| [etcd-formatting](etcd-formatting.md) | etcd is formatted explicitly, and rebuilt from the disks instead of restored |
| [etcd-history](etcd-history.md) | Disks record etcd's history, so an older etcd is refused |
| [etcd-disk-space](etcd-disk-space.md) | Nodes reserve disk space for a co-located etcd |
| [recovery-truncations](recovery-truncations.md) | Every recovery records a truncation |
| [backup](backup.md) | A backup reads the committed logs of a running cluster |
| [backup-identity](backup-identity.md) | What a backup trusts, and what makes a restore unique |
| [rollback-count](rollback-count.md) | A count in every RPC envelope invalidates caches after a forced takeover |
| [unreplicated-tail](unreplicated-tail.md) | The end of a recovered log that only one disk has is copied before it commits |
| [second-empty-cluster](second-empty-cluster.md) | Why a reinstalled first host cannot be told from a first installation |
| [lost-periods](lost-periods.md) | Each log stores the periods that it may have lost, and time ranges in them get 410 |
| [disks-that-missed-a-restore](disks-that-missed-a-restore.md) | A restore names the disks that it accepts |
| [admin-compare-and-swap](admin-compare-and-swap.md) | Admin changes carry a revision and a request id |
| [feature-version](feature-version.md) | The operator raises one number once every node supports it, so later upgrades need no stop |
| [table-joint-quorums](table-joint-quorums.md) | Credentials and feed names use joint quorums and leases |
| [credential-saves](credential-saves.md) | A node confirms a credential change only after saving it |
| [access-control](access-control.md) | Where credentials are stored, and how a local etcd is protected |
| [feed-names](feed-names.md) | Names appear in no answer, and former names stay valid |
| [safe-defaults](safe-defaults.md) | Defaults and checks that refuse unsafe operations |
| [accepted-losses](accepted-losses.md) | One record of accepted losses in etcd, segment headers and backups |
| [audit-expected-keys](audit-expected-keys.md) | What shows that audit records are missing |
| [waits-that-protect-records](waits-that-protect-records.md) | Waits and refusals that were examined and kept |

## Runtime and interfaces

| Entry | Outcome |
|---|---|
| [rpc](rpc.md) | Own framing over TCP and TLS, with CUBIC |
| [send-window](send-window.md) | Bulk data stays out of a slow link's queue |
| [wakeups](wakeups.md) | What the event loops spend per call, fewer thread wakeups, and the options that gained nothing |
| [cold-cores](cold-cores.md) | What a wakeup and a new page cost; profile-guided optimization gained 2% |
| [host-name-lookups](host-name-lookups.md) | Lookups are cached, and block no event loop |
| [scheduler](scheduler.md) | One scheduler shares threads, memory and links between classes of work |
| [memory-arbiter](memory-arbiter.md) | Pools with minimums, and a queue of jobs that is ordered by what they can wait for |
| [overload-backlog](overload-backlog.md) | Evaluations are limited while several analysts' small ones are slow and any workers are late |
| [allocator](allocator.md) | When jemalloc returns freed memory |
| [command-output](command-output.md) | Tables and CSV state their cut |
| [console-and-python-client](console-and-python-client.md) | The libraries and costs of both clients |
| [source-layout](source-layout.md) | Directories by subsystem, with one library each |
| [manual-size](manual-size.md) | The manual states what readers need; thresholds and byte layouts stay in the code |
| [ingest-cpu-time](ingest-cpu-time.md) | Faster Crypto-PAn and prefetches, without a measurable gain for the whole job |

## Measurements and checks

| Entry | Outcome |
|---|---|
| [synthetic-traffic](synthetic-traffic.md) | A stateless flow model, which the oracle can replay |
| [benchmark-driver](benchmark-driver.md) | The benchmark's processes share only a seed and a start time |
| [fault-scenarios](fault-scenarios.md) | One fault schedule for the benchmark, on one machine and on several |
| [performance-0.2.0](performance-0.2.0.md) | The manual's figures of that release |
| [cpu-time-after-cells](cpu-time-after-cells.md) | 0.82 of the CPU time of 0.3.0 in `reference`, and 0.97 in `scanner` |
| [where-the-time-goes](where-the-time-goes.md) | The phases of frames and queries at 2 billion packets/s, beside their limits; a slow machine is worse than a dead one |
| [performance-0.4.0](performance-0.4.0.md) | Every run of that release on one machine |
| [separate-machines-with-standbys](separate-machines-with-standbys.md) | `exchange`, `failover` and `wide` at 2 billion packets/s |
| [cluster-simulation](cluster-simulation.md) | Unchanged nodes in virtual time, by replacing the C library's blocking calls |
| [failover-on-one-machine](failover-on-one-machine.md) | A kill costs under 0.7 s at half load, and collapsed the first version at 70% |
| [failover-under-load](failover-under-load.md) | Hedges amplified an overload, and now cost what they scan; a pause's 1.5 s was the analyst's timeout |
| [peer-comparison](peer-comparison.md) | How GraphBLAS and ClickHouse are timed |
| [whole-system-tuning](whole-system-tuning.md) | Priorities, threads and frame sizes for 0.1.0 |
| [one-machine-costs](one-machine-costs.md) | What parts cost on one machine |
| [scale-out](scale-out.md) | Three rounds of bottlenecks on separate machines |
| [performance-0.1.0](performance-0.1.0.md), [scaling-0.1.0](scaling-0.1.0.md) | 360 million packets/s on one machine; 2 billion in two of four runs |
| [performance-898e20f](performance-898e20f.md), [scaling-898e20f](scaling-898e20f.md) | 250 million on one machine; 2 billion reachable, but not reliable |
| [cost-of-fixes](cost-of-fixes.md) | The fixes of 0.3.0 cost 30 to 40% more CPU time |
| [cost-of-the-ledger](cost-of-the-ledger.md) | No measurable cost in `reference`, and 5,100 more lines |
| [promises-0.5.0](promises-0.5.0.md) | 803 faults on the frozen source: two regressions that were fixed, and one node above its memory limit |
| [promises-0.4.0](promises-0.4.0.md) | The 196 promises of that release, and the 649 faults under which they were checked |
| [promise-check](promise-check.md) | Clients' records under faults are checked against each promise |
| [tester-0.4.0](tester-0.4.0.md) | An independent test of the runbook and of real capture tools, with five finds |
| [release-0.4.0](release-0.4.0.md) | Loaded upgrades from three releases, a rolling upgrade, the fixtures and the installation |
| [external-interfaces](external-interfaces.md) | Assumptions about etcd, OpenSSL, Linux and capture formats, checked |
| [document-contradictions](document-contradictions.md) | How the contradictions of 0.2.0's manual were resolved |
| [test-changes-review](test-changes-review.md), [test-changes-ledger](test-changes-ledger.md) | Changed tests, checked by independent reviewers (models) |
| [test-changes-restored](test-changes-restored.md) | Flaky tests and their causes, earlier releases in CI, and the outcome of each weakened check |
| [test-changes-failover](test-changes-failover.md) | The same check after standbys, hedges and zones; one known issue restored |
| [test-changes-scale](test-changes-scale.md) | The same check after cells, bytes and reports; one test and two known issues are weaker |
| [release-0.5.0](release-0.5.0.md) | The upgrade from 0.4.0, the bug scripts and the installation |
| [checks-0.5.0](checks-0.5.0.md), [promises-0.5.0](promises-0.5.0.md) | Sanitizers, fuzzers and simulations, and the promises under random faults |
| [performance-0.5.0](performance-0.5.0.md) | 0.71 of 0.4.0's CPU time with bytes and ports, and 0.90 to 1.07 without |
| [undecidability-review](undecidability-review.md) | An independent check of the proofs: three are wrong or too wide |
| [cluster-known-issue-tests](cluster-known-issue-tests.md) | Which known issues of the cluster reproduce, and the weakened checks that are not restored |
| [tester-leads](tester-leads.md) | The testers (models) after 0.4.0: what held, and the leads that remain |
| [checks-0.4.0](checks-0.4.0.md) | Sanitizers, fuzzers, simulations, bug scripts and changed tests before 0.4.0; two fixes and one open liveness bug |
| [full-size-runs](full-size-runs.md) | The first valid run at 2 billion packets/s, all the others, and what stands in the way |
