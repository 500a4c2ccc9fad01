# Reading captures

## Problem

libpcap refuses a pcapng file whose interfaces have different link types, and the reference captures
include two. So files have their own parsers, and libpcap is used only for live interfaces. The goal
is 20 million packets per second per core, or 50 ns per packet including the aggregation.

## Measurements

CPU time per packet of `analyze --threads 1`, on 64-byte packets with 0.16 links per packet: median
and range of five alternating runs. The machine's 32 cores had a load average of 55 to 95, so only
figures in one row are comparable.

| Change | Input | Before, ns | After, ns |
|---|---|---|---|
| `emplace_back` for `push_back` of a packet | pcap | 71 (63 to 94) | 66 (65 to 88) |
| Inline the decoder's helpers | pcap | 66 (65 to 88) | 66 (56 to 75) |
| | pcapng | 83 (75 to 96) | 76 (63 to 93) |
| Assign the packet's fields in place | pcap | 55 (50 to 61) | 57 (52 to 58) |
| Branch hints for Ethernet, IPv4 and enhanced packet blocks | pcap | 57 (52 to 58) | 50 (37 to 53) |
| | pcapng | 67 (56 to 71) | 64 (42 to 68) |
| ISA-L for zlib | gzip pcap | 183 (159 to 211) | 122 (120 to 144) |

Only the last change is clearly outside the noise. The others were guided by profiles:

- The first guess, that `emplace_back` would remove a store-forwarding stall, was wrong. The span
  argument was still stored as two words and reloaded as one vector, and that took 77% of the parser's
  samples. Assigning the fields cut the pcap parser's share of a mixed profile from 6.6% to 3.7%.
- With `[[gnu::flatten]]`, Clang left the nested helpers as calls.
- The decoder's samples then gathered around its `switch` dispatch, hence the hints.

## Fast paths

The hints had not removed the jump tables: a plain packet still took one indirect jump in the decoder
and three in the pcapng parser. Figures are each function's ns per packet in a profile of `analyze` on
the busy machine.

| Change | Before | After |
|---|---|---|
| Decode a batch per call, without a fast path | 10.4 | 10.7 |
| Test first for IPv4 without options after Ethernet and at most one VLAN tag | 10.7 | 3.7 |
| A loop of its own for valid little-endian enhanced packet blocks | 25 | 5.6 |
| Prefetch ahead of the pcap parser, and keep its cursor in a register | 5.8 | 4.8 |
| Pass sFlow samples as spans instead of readers | 47 | 33 |

The sFlow duplicate check used `std::hash`, at 51 ns per sample, and now uses XXH3. Its set still costs
three cache misses per datagram.

`collect` submitted one batch per 256 KiB read. Once batches were counted on the reading thread, each
read evicted layer 0 from the cache, and counting took 10 to 17 ns per packet instead of 4. A file's
batches now have at least 24,576 headers. For 700-byte packets that also removes 0.05 stored bytes per
packet of batch digests.

## Large packets and gzip

`mmap` does not beat the kernel's copy. In a separate program, on cached packets of 722 bytes on
average (three runs, ns per packet):

| Method | Mapping and unmapping | Reading |
|---|---|---|
| `read` into 256 KiB | | 81 to 84 |
| `mmap`, following the record lengths | 53 to 54 | 176 to 180 |
| `mmap`, prefetching every line | 53 to 54 | 43 to 61 |
| `mmap`, 16 cursors that guess record boundaries to prefetch only headers | 53 to 54 | 35 to 38 |

20 million such packets per second would be 14 GB/s on one core.

A capture with 16 random bytes per packet took about 200 ns per packet in ISA-L and 124 in libdeflate
(one run each, busy machine). libdeflate cannot stream, and would miss the goal too.

Parsing one file on several threads was not tried: it would not reduce the CPU time.

## One gzip pass, and no set lookup for ordered sFlow

`collect` sends nothing before the checksum is verified, so it decompressed a file twice. Decompression
was 51 to 81% of a profile of one pass. It now keeps the headers of the first pass, 9 bytes per packet.

The duplicate set was the largest function of an sFlow profile. A datagram whose sequence number exceeds
all earlier ones of its agent cannot be a copy, so its hash is only queued until a lookup is needed. An
agent that restarts is back on the slow path until it passes its old maximum. A table indexed by
sequence number was not built: agents would evict each other's entries, and a copy would count twice.

CPU ns per packet of `collect`, start included: median and range of five alternating runs at a load
average near 90. The last three inputs are public captures, concatenated 20 to 200 times.

| Input | Million packets | Before | After |
|---|---|---|---|
| sFlow | 4.2 | 193 (178 to 205) | 148 (132 to 149) |
| pcap, 64 bytes (unchanged code) | 4.2 | 62 (49 to 74) | 52 (48 to 66) |
| The same with gzip | 4.2 | 326 (265 to 363) | 164 (164 to 237) |
| `ethernet-single-link.pcap.gz` | 1.7 | 262 (253 to 294) | 166 (153 to 176) |
| `ethernet-mixed.pcap`, 620 bytes (unchanged code) | 0.9 | 158 (136 to 237) | 166 (124 to 221) |
| The same with gzip | 0.5 | 3,915 (3,699 to 5,297) | 2,147 (1,854 to 2,777) |

The unchanged rows show the noise, about 15%. Real payloads compress badly and cost ten times more to
decompress than the benchmark's mostly zero packets.

## XXH3 with run-time dispatch

A profile by function had hidden the largest cost of sFlow, because `libxxhash` has no symbols: by
library, it was 40%. `xxh_x86dispatch.h` selects the library's AVX2 or AVX-512 code, with the same hash
values. The input cursor, segment checksums and spill checksums use it too; their gain was not measured
in a cluster. Alternating runs at a load average near 200:

| | Before | After |
|---|---|---|
| ns per byte, 1,500 bytes | 0.080 to 0.118 | 0.025 to 0.032 |
| ns per byte, 256 KiB | 0.082 to 0.110 | 0.017 to 0.019 |
| `collect` of sFlow, ns per packet | 185 (153 to 193) | 99 (90 to 118) |

## Timestamps, loss and more encapsulations

Every packet now carries a timestamp and its wire length, and every sFlow sample a rate and a sequence
check. The first version paid for that. Figures are ns per packet in a profile of `analyze --threads 1`
on 8 million packets (4 million samples), one run each on a busy machine.

| Stage | 0.1.0 | First version | Change | After |
|---|---|---|---|---|
| pcap parser | 3.9 and 3.3 | 6.6 | A loop for little-endian records, with the resolution as a template argument; the byte-order selects had tripled | 3.3 |
| Packet decoder | 2.8 and 1.9 | 4.6 | Plain packets in a loop of their own; one load for the EtherType and the version | 2.5 |
| sFlow sequence tracking | | 19 | A direct-mapped cache before the hash table of data sources, inlined; one bounds check per group of fields | Within the decoder |

CPU ns per packet of the whole command: median and range of five alternating runs.

| Input | 0.1.0 | First version | 0.1.0, second series | After |
|---|---|---|---|---|
| pcap | 27 (25 to 30) | 24 (22 to 31) | 25 (19 to 28) | 25 (19 to 29) |
| pcapng | 24 (22 to 31) | 29 (22 to 31) | 28 (25 to 30) | 28 (27 to 31) |
| sFlow | 65 (60 to 75) | 88 (74 to 103) | 63 (50 to 92) | 64 (53 to 78) |

Page faults of the allocator are up to 40% of these runs and hide the parsers, which is why the profile
was needed. By profile, the pcap and pcapng stages remain about 10% above 0.1.0, or 0.6 ns.

Wrong guesses:

- "After MPLS, IPv4 needs a right checksum or length." A public capture has an IPv4 packet with both
  wrong, and tshark counts it. The first byte 0x45 is now enough: as a MAC address it is a multicast
  prefix that nothing uses. The reported MAC addresses, 0x48 and 0x4C, claim options and fail both checks.
- "Leave out egress samples by default if their input port is sampled." It gives the right total for an
  agent that samples both directions, but changed the reference value of a public capture from 5 to 4.
  It is `--sflow-direction once`, and the default warns.
- "A gap in a data source's sample sequence is a loss." One field input numbers the samples of two agents
  from one counter. A sample gap now counts only after a missing datagram, and never for a source whose
  sequence has jumped without one.
- Splitting merged packets of a file by default would need the MTU, which no format records, and would
  change the reference value of `tso.pcapng`. They are stated as unknown losses instead, and `--mtu` splits
  them: a 50 MB transfer recorded as 1,121 packets then gave 34,878, as the live capture did.

libarchive reads all five compression formats through one interface, but does not report where a member
ends, which a pipe needs in order to send only verified data. Each library is called directly instead.
