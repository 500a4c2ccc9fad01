# Live capture

## Problem

A feed has 31M packets/s, and capture managed 1M/s however many CPUs received. libpcap opens one packet
socket, and every receiving CPU takes that ring's lock. The goals were twice the loss-free rate of
`tcpdump -w /dev/null`, and under 60 ns per packet in the collector.

## Options

`bench/capture/measure_capture.py`, seven senders on a veth pair, three alternating runs of 3 s at nice
-10 on a machine with a load average of 45 to 55. No run lost a packet. "Kernel" is the senders' CPU time,
which includes the receive path; the difference from the first row is the cost of capturing.

| Receiver | Million packets/s | Kernel, ns per packet | Receiver's CPU, ns per packet |
|---|---|---|---|
| None | 3.56 to 3.77 | 1,830 to 1,950 | |
| `tcpdump`, 128-byte snapshots, 256 MiB | 1.08 to 1.10 | 6,290 to 6,420 | 78 to 82 |
| Release 0.1.0 (libpcap) | 1.09 to 1.89 | 3,680 to 6,340 | 70 to 89 |
| **`PACKET_FANOUT`, one ring per CPU** | 2.60 to 2.76 | 2,510 to 2,660 | 38 to 46, through the acknowledgement |
| AF_XDP through libxdp, copy mode | 2.70 to 2.87 | 2,410 to 2,540 | 42 to 46, decoding only |

AF_XDP was 4% faster, but a veth cannot show its strength: the sender has already built a socket buffer,
which a card with zero copy never needs. It takes packets away from the host, misses those that the host
sends, needs `CAP_BPF` and `CAP_NET_ADMIN`, and states no segment size. So the rings are the product, and
the AF_XDP receiver stays in `bench/capture/xdp_receiver.cc`. On a dedicated mirror port with a zero-copy
driver, it is the way to save the 20 cores that the rings' copy would take at 31M/s. That is unmeasured.

## Design

- `PACKET_FANOUT_CPU` gives each CPU its own lock. Hashing by flow would have every CPU write every ring.
  Rollover lends a busy queue the other rings' memory. The kernel can still drop the one packet that finds
  a ring full, which a test showed as 1 of 20,000; it is counted.
- One thread reads all rings, oldest block first. That orders the feed without a merge or a queue, and
  aggregation runs on that thread anyway. It costs 25 to 28 ns per packet, of which about half is cache
  misses on the rings. Threads per ring would remove that half; at the rates that can be generated here,
  they could not be shown to gain anything, and were not built.
- `PACKET_VNET_HDR` gives each merged packet's segment size. A 50 MB transfer out of a veth with TSO gave
  34,878 packets, where the socket counted 34,871 segments before it closed, and `tcpdump` wrote 1,121.
  libpcap cannot set this option, which is why the ring has its own code.

## What failed

| Step | Collector, ns per packet |
|---|---|
| `poll` on all rings, waking for each block (4 senders, 1.2M/s) | 124 to 129, with a quarter of the profile in `poll` and the scheduler |
| Scan every 4 ms while packets arrive, and `poll` only when idle (4 senders, 1.4 to 1.5M/s) | 55 to 57 |

The two rows were measured under different loads, so the gain is less certain than the profile's quarter.

- Closing 32 rings in turn took about 1.7 s, because each waits for an RCU grace period. They close in
  parallel, and the collector exits in 0.3 s.
- A sender costs 2 µs per packet on this virtual machine, so seven reach only 3.6M/s. An XDP generator
  would be cheaper, but this machine refuses `BPF_PROG_TEST_RUN`, so higher rates were not measured.
- At normal priority under a load average of 90, the senders got half a CPU each and rarely ran at once.
  `collect` then reached 0.97 to 2.45M/s and `tcpdump` 0.84 to 0.98M/s.
