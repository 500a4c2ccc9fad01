# Delaying raw batches

## Problem

A node built a frame from whichever raw batches had arrived during the previous commit. With a fast disk
that was one batch, so `raw` stored 0.9 to 1.1 bytes per packet and copy instead of 0.72, anonymized 0.25
instead of 0.16 links per packet, and was invalid at 160 million packets/s.

## Options

| Option | Outcome |
|---|---|
| A fixed delay | Not built: at 125 ms, a client that awaits each response would send 8 batches per second. |
| Delay only pipelined requests | Not built: when commits take less than the batch interval, no request looks pipelined. |
| A query parameter | Not built: the default would remain wrong for one kind of client. |
| Delay fast clients, and back off by a factor of 8 whenever one pauses | Chosen |

A pause is 25 ms or four mean batch intervals without a batch. In the unit test's virtual time, a client
that awaits each response loses under 1%.

## Result

At 250 million packets/s on a Zen 3 machine, one run stored 0.745 bytes per packet and copy and took
78 ns per packet, against 105 ns at 160 million before. The CPU figure includes the
[allocator's change](allocator.md).
