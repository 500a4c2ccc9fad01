# Handovers between collectors whose paths differ

## Problem

A collector that replaces a live one omits the period that the feed already has. That assumes that both receive a packet at the same time, within
50 ms for an interface or a socket, and within a round trip for a pipe. Reading the code suggested that a longer difference, as with a relay or a
remote mirror port, counts packets twice. `test_delayed_paths.py` gives each packet its own link, and sends it to the successor 0.6 s later:

| Input | Valid packets | Distinct |
|---|---|---|
| Two TUN interfaces | 350 | 282 |
| Two sFlow sockets | 227 | 171 |
| The spool of the earlier pipe, delivered after its successor | 4 | 3 |

Three causes added up. The margin was 50 ms, and only after an entry. An interface or a socket stopped comparing 50 ms after its session, or at its first
idle read. Spooled frames had no margin at all.

## What can be known

For an interface or a pipe, no rule is right for every delay. Let the old collector receive a burst at time t, and the new one an identical burst at t + d.
Either one burst took two paths, or the sender repeated it. Both collectors read the same bytes at the same times, and the right counts differ.
So some bound on d must be assumed. Datagrams of sFlow and IPFIX have sequence numbers, so for them the answer exists; see [Sockets](#sockets).

## Options

| Option | Verdict |
|---|---|
| A longer margin after every live input | Not built: each ordinary restart would discard packets and state a loss. |
| Store the hashes of the last records, and hold the successor's first records until they appear | Not built: it needs the same bound to stop waiting, delays each restart by it, and fails if the paths reorder. An interface's headers recur within milliseconds. |
| Commit each exporter's sequence number with each batch | Added for sockets, for up to 1,024 exporters |
| **Record the observation point, and apply the margin only between different ones** | Chosen |

An entry now has a hash of its host, kind and interface, and an endpoint: a socket's address, or a pipe's stream id. Between different points, periods
are widened by 750 ms on both sides, in admission and for spooled frames, by one function. Those records are discarded with a stated loss. 750 ms exceeds two
geostationary hops, and stays below the 1 s at which unobserved time raises an alert.

My first version treated every other listen address as another path. Six system tests lost samples, because they restart on a new port at once. A stopped socket
has stored its last 4,096 datagrams, which recognize copies exactly. So another endpoint of one host counts as another path only while its stream is open, or for a
spool. A pipe needs that rule anyway, because it does not name its interface.

## Cost

- A move to another host or interface loses up to 750 ms, with one unknown loss, even if the paths are equal.
- So does a pipe that is restarted within 750 ms of a crash. The feed then states two losses instead of one.
- A pipe that is stopped, and replaced at once on its host by one of a longer path, still repeats the difference: it is identical to an ordinary restart.

The simulation found one defect that the margin exposed (seed 448). If a stream ended with all its records discarded, their period was missing from the unobserved time
between its neighbours. That time now grows with each discarded batch. The simulation has no path delays, so only the system tests cover those.

Seeds 20569 and 27073 then reported silently missing packets, which I had missed by running only 6,000. There the product was right. A stream discarded all its records, and stated the loss and
the gap with a carrier header. The feed's next packet was an older one, from a saved copy or a spool, and the checker placed the gap before that packet. It now also places the time
of a discard before the last discarded packet, for exactly the stated duration.

## Sockets

With the margin alone, a successor 3 s behind still counted 976 sFlow samples of 910, and 976 IPFIX records of 904; a spooled frame gave 30 of 20. A socket's entry now has, for each exporter, the range of
(exporter time, sequence number) that it has sent. It commits with every frame, unlike the exporter snapshot. For 60 s around that entry, a socket of another path omits the datagrams in those
ranges, and a spooled frame whose ranges intersect them is ambiguous. All three cases now have no duplicate.

| Question | Choice |
|---|---|
| The exporter snapshot in each commit instead | Rejected: up to 1 MiB, and its digests cover a number of datagrams, not a time. A range takes 24 bytes. |
| The sequence number alone | Rejected: a restarted exporter repeats it. The exporter's time orders first, and a step back of over 60 s begins a new range. |
| No bound at all | Rejected: an sFlow agent that restarts later would be omitted until it had its former uptime. |
| Omit without a loss | Rejected: a range does not prove that each datagram in it arrived. One unknown loss is stated. |
| Replace the margin | Rejected: it still covers exporters beyond 1,024, and an IPFIX relay that changes the source address. |

The cost in CPU time was not measured: one more parse of each datagram's header, and up to 24 KB in each update of the entry. A piped capture of datagrams has only the margin.
