# Splitting a frame into parts

## Problem

A collector must turn each large frame into one part per tile owner, with parity, and each owner must
validate and decode its own part. The split touches every link once more, and a scan has one link per
packet. In the first run on 48 machines, a 4-core collector with one scan feed and three backbone feeds
was saturated, and the scan got 15 of its 31 million packets/s.

Times are `block_benchmark`'s `time_split_frame` in ns per packet, for frames of 2^20 packets and 32
parts unless stated. The machine was a shared Zen 5 with a load average of 13 to 120, where one binary
varies by 1.5×. Each pair therefore ran at once on one processor; compare only within a pair.

## Format

A part reuses the blocks of frame version 2. A byte-aligned format was estimated to save 1.3 ns and to
cost 0.25 bytes per packet, which are worth 0.75 to 2.5 ns; it was not built. With parity, 32 parts
take 1.20 bytes per backbone packet, 6 parts 1.09 and 400 parts 1.55. A scan's 32 parts take 5.33 bytes
before parity, against an entropy of about 5.2, so no coder can help there.

A column of zeros takes one byte, so a few kilobytes could decode to 2^23 links. In a frame the header
count bounds that. A part has no such bound of its own, so its blocks must have one bit per link. Only a
part with nearly all tiles can fall below that honestly, and the encoder then pads it.

Parity is RAID-6's P and Q, which `gf_gen_rs_matrix` produces for two rows. With one data part both are
copies, so small clusters need no other code. A CRC is linear over GF(2) but not over GF(2^8), so it
cannot check Q. The fingerprint is a polynomial remainder with bytes as coefficients, which can.

## Each change by itself

One pair per row.

| Change | `backbone` | `churn` | `scan` | `flood` | Kept |
|---|---|---|---|---|---|
| Scatter each sorted bucket into chunked lists, instead of splitting the finished links in two passes | 10.1, 9.0 | 28.3, 21.2 | 56.8, 30.5 | | Yes |
| Scatter before sorting, and reuse the chunks just read | 10.5, 10.0 | 27.1, 24.9 | 43.2, 38.3 | 40.4, 35.4 | Yes |
| Encode all fragments of a part together, and free its buffer at once | 9.4, 9.3 | 28.1, 27.1 | 33.9, 32.7 | 36.1, 35.0 | Yes |
| One 16-byte store per scattered entry | 8.2, 8.0 | 21.5, 21.4 | 31.4, 31.3 | 36.0, 35.6 | Yes |
| Bypass layer 0 while it absorbs under 1/16 | 6.3, 6.4 | 16.4, 16.6 | 30.3, 28.2 | 24.3, 23.0 | Yes |
| Prefetch the prefix table in bursts of 32 instead of 128 | 10.4, 10.5 | 21.6, 21.9 | 39.2, 38.5 | 39.3, 39.6 | No |
| Prefetch one chunk per sorting network | 9.2, 9.2 | 23.9, 23.7 | 35.9, 35.8 | 35.4, 35.7 | No |
| End the dictionary's vote after a pilot without repeats | 10.4, 10.6 | 25.8, 26.2 | 39.6, 39.0 | 34.8, 35.0 | No |
| Anonymize a dominant address once per 128 links | 9.4, 9.5 | 23.1, 23.8 | 32.5, 32.4 | 28.8, 27.8 | No |

The first row's `scan` pair overstates it: with 6 and 400 parts it was 51.4, 40.0 and 43.2, 29.1.

Scattering first lets the part index replace five levels of the quicksort and the second division of a
scanner's bucket. A sorting network then spans several source prefixes, whose keys leave no space for an
index, so it drops low bits and an insertion pass repairs the rare ties. The price is traffic whose
sources are all in one /8: its duplicates are added only within steps of 2^16 entries. With steps of 2^14,
which were 3% slower, that shape took 8.2 to 10.5 ns split, against 7.7 unsplit in the same run.

The three failed prefetch and cache ideas all came from profile lines that looked like stalls. The
likely reason is that on a core with a busy sibling thread a stall costs little, and instructions count.

| Other stage | First | Now |
|---|---|---|
| Fingerprint, ns per byte: four XOR passes in place, then one pass of whole vectors | 0.33 | 0.05 |
| `filter_layer` of 100 links, µs: `TileFilter` expands eight bits at a time | 5.8 | 1.6 |

## Result

Three pairs of the first version (`02642f3`) and this one.

| | Build, first | Build, now | Validate and decode, now |
|---|---|---|---|
| `backbone`, 6 parts | 9.2, 9.8, 11.2 | 8.5, 8.8, 10.3 | 0.7 to 0.9 |
| `backbone` | 10.0, 13.5, 10.2 | 8.2, 11.6, 8.1 | 0.8 to 1.0 |
| `backbone`, 400 parts | 12.2, 16.8, 13.6 | 11.4, 12.3, 11.8 | 1.7 to 1.9 |
| `churn` | 32, 33, 27 | 22, 22, 21 | 2.6 to 2.7 |
| `scan` | 46, 53, 46 | 31, 32, 27 | 3.0 to 3.6 |
| `flood` | 54, 53, 50 | 30, 34, 27 | 3.1 to 4.3 |

Parity takes 0.1 ns per backbone packet and 0.5 per scan packet. Decoding one level-17 slice takes 1.7
times as long as the whole part, because it needs all keys and the slice columns. A layer of 100 links
takes 2.2 µs to encode and 0.7 µs to decode.

## Distance from the roofline

In isolated loops on this machine, a scalar update at a random address takes 0.5 to 0.9 ns even in the
first-level cache, and a scatter 1.3 to 2.4. A scan packet needs 1.6 addresses of AES at 2.7 ns and
their table lookups at 0.7, two scatters, two reads of 16 bytes from memory at about 1 ns, a sorting
network at 1.7 and encoding at about 2.5: about 16 ns, against 23 to 30 in the quieter runs. The largest
item, AES, is a fifth of the time. Sharing its first round among an address's eight calls would save an
estimated 0.4 ns. Entries of 8 bytes for links with one packet would save an estimated 5 ns, with a
second copy of every stage. Neither was built.
