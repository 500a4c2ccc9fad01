# What the ledger and the metadata changes cost

Release 0.3.0 against 9244e70b, alternately, in three rounds on an otherwise idle machine of 32 cores. Each round ran `trafmat bench reference --rate 200M`,
and then collected one pcap of 2^25 packets (2.7 GB, in the page cache) three times plain and three times with zstd, into three nodes.

| | 0.3.0 | 9244e70b |
|---|---|---|
| `reference`, ns per packet; all valid | 84.7, 79.1, 76.0 | 79.9, 75.4, 83.8 |
| pcap, median wall and CPU seconds | 0.85, 1.23 | 1.00, 1.44 |
| zstd, the same | 3.75, 4.17 | 2.51, 3.00 |

The plain capture missed the limit of 10%, by about 5 ns per packet for keys, the chain and the ranges. On the shared machine it had measured 2 to 7%:
other load hid the difference. [record-pipeline.md](record-pipeline.md) has the attempts to reduce it. After them, at b8d3c587, four rounds on an idle machine took 0.99 s against 0.88 s: 12% more, and still a miss.

## Size

The study expected about 6,000 fewer lines. The collector grew by about 3,000 instead: it deleted about 7,500 lines from `client/` and `capture/`, and `collector/` has about 10,400.
The study had estimated 500 lines for admission and keys, 300 for the ledger, 250 for the record queue and 350 for old cursors; they took about 2,000, 1,400, 2,100 (with recovery) and 1,000.
Its model decided whole files. Deciding a stream in one pass, equally after any crash, is most of the difference.

## Process

- Three independent testers (models) made 31 finds within 45 minutes of the merge, when all tests passed. The 100,000 simulated seeds had found none of the worst:
  the model had no fast ring, no second capture program with other timestamps, and no clock offsets.
- Adapting a failing test by editing its parameters hid two silent regressions of the follower. The reviewer found them by running the tests of 0.3.0 unchanged.
- `TimeRange`, `WriterState` and `ByteReader` each had two definitions in the namespace `trafmat`, which neither the compiler nor the linker reports.
