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

## Not tried

- `mmap`. The kernel's copy is 47% of the time for 700-byte packets, but a mapping trades it for page
  faults and one dependent cache miss per record, raises SIGBUS if the file shrinks, and does not
  serve pipes.
- Parsing one file on several threads. Record boundaries are known only sequentially.

## Result

`bench/input.py` times every format. Header-only pcap meets the goal. pcapng, gzip and captures with
whole payloads miss it; the last two are bound by decompression and by the copy.
