# Block format

## Problem

Every byte of a frame crosses the network three times and is written to three disks. Earlier
measurements put one byte per packet at about 6 ns of CPU on one machine and 25 ns between machines,
in a budget of 50 ns. A prototype with one delta-coded block per 2^17 packets took 6.0 bytes per link,
or 1.5 bytes per packet. At 0.156 links per packet, one bit per link is worth 0.75 to 3 ns per link,
so almost any modelling that vectorizes pays for itself.

All figures are for one block of 2^20 valid packets, on a shared Zen 5 virtual machine at 2.7 GHz
with all 32 threads busy. Times varied by up to 2× between runs. The variants in one table were
interleaved in one process, 40 times each. `block_benchmark` reproduces the current figures.

## Decisions

**One block per level-20 window.** A link is stored once, with its count in each of eight slices:
0.156 links per packet instead of 0.248. The slice sections cost 0.74 bytes per link. Totals are
stored apart from slice counts, so the common reader skips the slices (3.9 ns per link, against 6.7 ns
to extract one slice), a block and an encoded layer share one codec, and the cascade to level 20 needs
no merge. The same codec gives 1.03 bytes per packet on frames of 2^17 headers and 0.70 on 2^20. The
price is that a level-17 query decodes a whole block, which takes about 1 ms per feed.

**One column code for every field.** Tiers of fixed-width digits with continuation bitmaps adapt to
counts, deltas and dictionary indexes alike, and need only vector compress and expand. A constant
column of zeros takes one byte, so a sequential scan costs 0.26 bytes per packet with no special case.

**A sampled destination dictionary.**

| Sample | Slots | Bytes per packet | Encoding, ns per packet |
|---|---|---|---|
| none | | 0.883 | 0.91 |
| 1/16 | 2^11 | 0.735 | 1.15 |
| 1/4 | 2^12 | 0.715 | 1.24 |
| 1/8 | 2^14 | 0.708 | 1.29 |
| **1/4** | **2^14** | **0.701** | **1.33** |
| 1/2 | 2^14 | 0.697 | 1.46 |
| all links | 2^14 | 0.696 | 1.71 |

For encoded layers, which cross the network once, it costs 0.55 ns per packet and saves 0.18 bytes.
That breaks even at 3 ns per byte: a loss of about 0.4 ns on loopback and a gain of about 0.5 ns
between machines. It stays on, because production runs between machines.

**Choosing digit widths.** Sampling 64 instead of 128 values per column saved 0.08 ns per packet and
cost 0.003 bytes. Charging 512 or 1,024 instead of 256 bits per tier cost 0.006 or 0.019 bytes and
saved about 0.1 ns. Neither was a clear gain.

## Result

| Profile | Bytes per header | Validate | Decode | Encode layer | Decode layer |
|---|---|---|---|---|---|
| backbone | 0.70 | 5.5 | 3.9 | 6.1 | 3.4 |
| churn | 2.28 | 5.4 | 4.3 | 7.0 | 4.4 |
| scan | 4.64 | 4.1 | 3.1 | 3.8 | 6.3 |
| flood | 4.62 | 4.9 | 4.0 | 6.7 | 6.5 |

Times are ns per link. The goal was 1 to 1.5 ns, and the design estimate, made from the issue width of
an idle core, was 2 to 3 times too low. The four steps together cost 2.9 ns per backbone packet.

## Distance from the entropy

A backbone link takes 35.8 bits: 8.0 for its source, 19.7 for its destination, 2.2 for its count and
5.9 for its slices. An ideal entropy coder on the same columns, adapted per group at no cost, would take
33.7, and 36.2 instead of 37.3 for a scan. No coder is worth its time for 3 to 6%. Only the links that
consecutive windows have in common offer more.

## Self-contained blocks or references

`block_reference_benchmark` implements the alternative and checks its round trip. A chain starts with a
self-contained block. Each later block stores its new links as before, and the others as gaps in the
sorted links of the chain so far. Level-20 backbone blocks are the traffic of `reference`, level-18 ones
that of the slow feeds of `uneven`, and the other profiles that of `scanner`. One run on a busy Zen 5;
times are ns per packet, without the slice columns.

| Traffic | Chain | Bytes per packet | Encode | Decode | Extend the chain |
|---|---|---|---|---|---|
| backbone, level 20 | none | 0.702 | 1.1 | 0.7 | |
| | 2 | 0.642 | 2.5 | 1.2 | 0.1 |
| | 4 | 0.590 | 2.8 | 1.0 | 0.7 |
| | 8 | 0.551 | 3.8 | 1.6 | 1.4 |
| | 64 | 0.517 | 10.8 | 2.7 | 7.4 |
| backbone, level 18 | none | 0.902 | 1.5 | 0.8 | |
| | 8 | 0.694 | 4.3 | 1.9 | 2.0 |
| | 64 | 0.578 | 11.9 | 3.4 | 8.7 |
| churn | none | 2.290 | 3.9 | 3.2 | |
| | 8 | 2.220 | 22.8 | 5.7 | 8.9 |
| scan (flood is alike) | none | 4.665 | 5.4 | 4.0 | |
| | 8 | 4.665 | 40.9 | 6.3 | 14.0 |

The collector, the validation and the decoding for the tiles each extend the chain. A chain of 8 then
costs 9 ns per packet and saves 0.15 bytes, which are worth 1 ns on one machine and 6 ns between
virtual machines. The prototype's matching is scalar, but the chain alone costs 4 ns. A level-17 query
would also decode half a chain, and frames could no longer be built in parallel or retried after a
segment change. **Frames stay self-contained.**

## Paired parts

A fast feed's frame holds two level-20 windows, which can share one list of keys without depending on
another frame. Each then has a counts column in which 0 means absent.

| Backbone, two alternating runs | Bytes per packet | Build | Validate | Decode each window by itself |
|---|---|---|---|---|
| One window per block | 0.702 | 15.0, 17.3 | 1.05, 1.13 | 0.92, 1.12 |
| Paired | 0.635 | 15.1, 18.1 | 1.16, 1.25 | 1.76, 2.16 |

The estimate was 14% fewer bytes; it overrated the overlap of two windows, which is 31%. With the log
scans of small queries, pairing is estimated at 2 ns per packet. That loses where CPU time limits the
rate and wins where bytes do, as on a disk that was capped at 420 MB/s. So the collector pairs only
while it waits for two or more acknowledgements. Scans have no common links and are never paired.

A mistake on the way: 39% of the new counts are zeros, just under the planner's limit for a unary tier.
Replacing that limit with "zeros outnumber the values above 1" cost 0.005 bytes on backbone and 0.010 on
churn. The planner now accepts either condition.

## Not built

These were rejected on estimates, not on measurements.

- A byte-aligned varint of 64-bit key differences should decode in under 1 ns per link, at about 0.96
  bytes per packet. That is roughly even on one machine and 4 ns per packet worse between machines.
- Level-22 blocks would save about 0.1 bytes per packet, but only for frames of 2^22 aligned packets,
  and layer 0 would need three times the cache.
