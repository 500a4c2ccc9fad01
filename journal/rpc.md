# RPC transport

All figures are from `rpc_benchmark` over loopback on a 32-vCPU virtual machine that other jobs
loaded (load average 12 to 150). CPU time covers both ends. Compare figures only within one table.

## Problem

Frames, replicas and tile layers move gigabytes per second, heartbeats must not wait behind them,
and 400 nodes of 192 MiB cannot afford large buffers per connection.

## Framing

An envelope states all sizes first, so the receiver allocates each attachment once and fills them
with one scattered read; the sender gathers up to 64 queued buffers per call. The only fixed buffer
is 2 KiB per connection. `asio::async_write` is not used because it limits a call to 64 KiB. gRPC was
not tried.

## Congestion control

The profile of small calls showed `bbr_main`: the machine defaults to BBR, which paces with timers
when the queueing discipline is not `fq`. CPU microseconds per 1 MiB call, three alternating runs:

| Case | BBR | CUBIC |
|---|---|---|
| TCP, 1 call in flight | 577, 528, 787 | 324, 600, 339 |
| TCP, 16 in flight | 730, 693, 735 | 397, 436, 440 |
| TLS, 1 in flight | 1968, 2609, 2106 | 1854, 2137, 1902 |
| TLS, 16 in flight | 2579, 2266, 2373 | 2018, 1944, 2047 |

Streams now request CUBIC: 0.4 ns per byte instead of 0.7. Its effect between machines was not measured.

## TLS

`asio::ssl::stream` passes ciphertext through 17 KiB buffers, which means a system call per record
and memory held by idle connections. `TlsSession` instead writes 240 KiB per call and sizes its input
buffer from 2 to 256 KiB by recent traffic. Asio's version was not timed. Of the 2 ns per byte, 53%
is in libcrypto, 27% in the kernel and 9% in copies, so only a faster AES-GCM than OpenSSL 3.0's
would gain much.

CPU milliseconds to open a connection and make one call:

| Variant | Runs |
|---|---|
| TCP | 0.3 to 0.8 |
| Mutual TLS, OpenSSL's defaults | 15.3, 13.9, 12.8 |
| Without sending the authority's certificate | 13.4, 15.3, 11.1 |
| Also X25519 | 5.1, 6.6, 5.6 |

The first guess, certificate parsing, was wrong: its gain is within the noise. A call graph put 57% in
`EC_POINT_mul`, because this machine's OpenSSL configuration lists P-384 before X25519. The context
now names its groups. As 5 ms is still expensive, idle connections stay open for 5 minutes, not 30 s,
and a server's handshake computation runs on workers.

## Small calls

A lone 64-byte call took 320 to 400 microseconds of CPU time, against 26 with 16 in flight. About half
of the profile was in the kernel's wakeup and context switch paths, which are slow in this virtual
machine, and no function of ours exceeded 1%. The remedy is fewer, coalesced messages.
