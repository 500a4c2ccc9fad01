# Comparing all eleven levels with the peers

## Problem

The peers summarized levels 17 to 23, while trafmat was charged for 17 to 27. One merged level-27 window has 2^31
packets, which takes a peer over ten minutes on one thread.

## Choice

Each window from level 23 up gets its own single-threaded process, and passes its links on in a file, untimed. The
peers' own threads were not tried: they would add synchronization to a comparison of CPU time.

A new process faults in its memory again, which is not the peer's cost, so user time is reported separately. These
are ns per packet on a saturated Zen 5 machine, one run each. Only their proportions mean anything.

| | Levels 17 to 23, user | System | Levels 24 to 27, user | System |
|---|---|---|---|---|
| GraphBLAS | 280 | 54 | 17 | 44 |
| ClickHouse | 405 | 68 | 119 | 23 |

The four levels add only 6% for GraphBLAS, which merges sorted matrices, and 29% for ClickHouse, which hashes.

The first version failed the answer check, because ClickHouse appends to an existing file and so counted links twice.
