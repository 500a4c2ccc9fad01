# Cheaper and smaller frames of flat traffic

## Problem

At 2 billion packets/s, the machine with the scan feed's collector had 4.7 of 5 cores busy, and in earlier runs its link was full.
A scan took about 19 ns per packet in the frame builder on a quiet core, and 6.7 bytes with parity.

Times are ns per packet to count and encode frames of two windows, on a shared Zen 5 with a load average of 30 to 60. Each pair ran
at once on one processor, so compare only within a pair. Frames have 22 parts unless stated.

## CPU time

| Change | `scan` | `flood` | `backbone` | Kept |
|---|---|---|---|---|
| Packets that bypass layer 0 stay 8-byte words until they are sorted; chunks are listed by a counting sort | 30.2, 26.3 | 30.8, 28.2 | 9.6, 9.4 | Yes |
| Prefetch the prefix table between AES rounds, eight entries at a time | 22.1, 20.4 | 22.1, 21.1 | 7.9, 7.8 | Yes |
| Anonymize 256 links at once instead of 128 | 20.4, 20.0 | 21.1, 20.5 | 7.8, 7.7 | Yes |
| Skip the dictionary if 1,024 sampled destinations have no repeat | 28.0, 26.8 | 26.2, 26.5 | 9.9, 10.1 | Yes |
| All four | 36.3, 26.8 | 32.7, 26.5 | 10.0, 10.1 | |
| All four, with AVX2 except for AES | 36.7, 28.5 | 35.1, 29.4 | 11.1, 10.9 | |
| All four, 6 parts; 1 part | 40.3, 28.2; 57.0, 38.8 | | | |

A word is the key without the bits that its bucket implies, followed by the slice index. Sorting then moves one array and needs no
index. A fragment takes this path if most of its packets bypassed the table, and the rest is converted either way.

The loads from the prefix table missed the cache although they had been prefetched 300 ns earlier. The likely cause is that
the processor drops prefetches beyond its outstanding misses. That would also explain why bursts of 32 had not helped in
[split-frames.md](split-frames.md).

The eight AES calls of an address differ only in its last byte, and the state after two rounds is an XOR of one term per byte. A kernel
with a 16 KiB table of those terms needs 13.5 instead of 17 AES instructions per address. It passed the tests, and took 2.65 ns per address
against 2.66 with 512-bit vectors, 5.3 against 6.4 with 256 bits and 10.0 against 13.3 with 128. With 512 bits the added shuffles take
what the AES rounds save. It was not kept: 80 lines for an estimated 0.2 ns per backbone packet on older processors.

Ending frames exactly at window boundaries would save 3% of the encoding and 1% of the bytes. It needs other batch boundaries,
and was not built.

## Bytes

[split-frames.md](split-frames.md) said that no coder can shrink a scan's parts, because they are within 3% of the entropy. That
counted the wrong entropy. A part with 1/32 of the tiles stored 5 bits per link that its tile set already implies, which was the whole
difference between 4.67 and 5.33 bytes.

The old tile function cannot be inverted cheaply, and no stored data of 0.1.0 depends on it. The new one is a bijection of the low
12 bits of the destination, so a group can store the tile's rank in the part instead. It multiplies those bits by 2531; without that,
a /24 would fall into 256 consecutive tiles and hence on one owner. Dense rows have shorter gaps than ranks, so each group
chooses from a sample. Destinations from the dictionary gain nothing, which is why a flood gains less.

| Bytes per packet, without parity | `scan` | `flood` | `churn` | `backbone` |
|---|---|---|---|---|
| 22 parts | 5.24, 4.74 | 5.24, 4.94 | 3.21, 3.05 | 0.931, 0.875 |
| 6 parts | 5.00, 4.75 | | | 0.820, 0.797 |
| 32 parts, with parity | 6.67, 5.88 | | 4.13, 3.88 | 1.20, 1.11 |

| ns per scan packet, same run | No ranks | Ranks from a table | Ranks as offsets in consecutive tiles |
|---|---|---|---|
| Collector | 28.8 | 30.9 | 29.7 |
| Validation | 4.3 | 4.5 | 4.0 |

A scan's 22 parts are now 1.6% larger than its frame, so only parity remains to be saved.

## Pairing windows

Collectors paired two windows in a block only while two frames were unacknowledged, which at a sustainable rate is seldom.
[block-format.md](block-format.md) had estimated the cost at 2 ns per packet. Most of that is in queries, which are a cost per second,
and only feeds above 17 million packets/s have two windows per frame. Collectors now always pair.

| `reference --feeds 8 --rate 200M --analysts 150`, 14 s, three alternating runs | Only when behind | Always |
|---|---|---|
| Disk bytes per packet | Not recorded, 1.39, 1.39 | 1.25, 1.25, 1.25 |
| Collectors, ns per packet | 15.5, 14.3, 14.6 | 14.9, 15.4, 14.7 |
| Validation | 2.2, 1.7, 1.7 | 1.8, 2.1, 2.1 |
| Query workers | 12.1, 11.0, 11.5 | 11.6, 11.7, 11.6 |

The cost is within the noise of these runs. In isolation, 22 parts go from 0.875 to 0.772 bytes per packet, for 0.3 ns in
the collector and 0.07 in validation. Between machines a byte costs about 8 ns, so pairing should also save CPU time there; that was not measured.
