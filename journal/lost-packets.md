# Stating lost packets

## Problem

Release 0.1.0 lost 25% of a socket's packets in a 45 s outage, and no answer, status or metric showed
it. The collector blocked on its full buffer, the kernel dropped datagrams, and only the collector's
own warning knew. A window's loss must be counted once, and a sealed answer must never change.

## Where the loss is stored

These were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| One invalid header per lost packet, with a new status | Exactly once and windows come free, but a minute of a 31M/s feed is 2 billion headers to digest, and the frame format changes. |
| Counts inside the frame | The codec was being rewritten, and a query would have to read frames where it now reads metadata. |
| A counter in etcd or a metric only | Not ordered with the packets, so it cannot be assigned to a window. |
| **Running totals in the record's checkpoint** | The loss commits atomically with a frame, so the batch rules make it exactly once. A window is the difference of two boundary lookups that it already makes. |

A checkpoint has the totals at its record's end, plus that record's losses per level-17 window, from
which the totals at each inner boundary follow. Stored summaries keep both ends, so answers below the
retention floor do not change. An unsampled feed without loss pays 4 bytes per record.

A loss belongs to the window of the *next* valid packet. With the previous one, a loss reported just
after a seal would change a sealed window.

Windows of 0.1.0 omit the fields instead of saying 0: their loss is unknown, and their bytes stay the
same. The cut's totals first appeared in every answer; that broke a test which compares whole heat-map
answers, as a client might, so they now appear only with loss or sampling.

## A loss that no packet follows

A record needs at least one header. That matters in the most natural test: stop the nodes, send, stop
sending, start the nodes. The reading thread is then blocked and would never report the loss.

- While the buffer is full, the open group takes one real header and stays open; drops are added to
  it. Its timer closes it when there is room. Memory stays constant, and no header is invented.
- A file holds its last batch back until the next read, so a final statistics block rides on it.
- A pipe cannot hold packets back without delaying a seal, so a final loss gets one skipped header.

## Who drops

Letting the kernel drop gives datagram counts for sFlow, not samples. The collector therefore drains a
live input and counts what it discards. Dropping as soon as the buffer is full would waste the kernel's
buffer during an ordinary slow commit, so it first blocks until nothing has been acknowledged for 1 s.

`lost_packets` is in samples, not packets on the wire, so that `valid_packets + lost_packets` is what
the agents sent. `tests/system/test_loss.py` checks that sum exactly through an outage.
