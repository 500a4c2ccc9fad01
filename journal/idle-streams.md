# Interfaces and sockets without packets

## A restart raised a false alert

Unobserved time ran from one collector's last packet to the next one's first. With pauses of 1.5 s, two restarts that together took at most 1.0 s were
stated as 7.0 s. An interface or a socket observes from its opening to its stop, so those times now bound the gap.

| Where to store the stop time | Verdict |
|---|---|
| In the stream's close at the leader | Not built: it needs no carrier header, but changes the checkpoint and the session in etcd. |
| In the ranges of the stream's entry | Not built: a capture of that pause would be refused, and a run without packets has no entry. |
| **In an entry without records, of the kind that a `.hdr` input has** | Chosen. Its period is wall-clock time, which admission ignores. No format changes. |

It costs a carrier header, so it is written only after a pause of 0.5 s. A collector without a spool that is stopped during an outage must now wait for that header.
A pipe is unchanged: its capture program can hold packets in a buffer, so only packets prove what was observed.

## A flaky test had two causes

`test_paused_collector_states_what_its_socket_dropped` sent the datagram that measures the drops after the collector had drained its socket. If that took over 100 ms, the drops
were also an unknown loss, as documented; a sleep of 0.3 s reproduced it. The test now enlarges the paused collector's socket buffer, and queues that datagram beforehand.

That version failed in both of its runs, and showed a defect. The gap closes after 100 ms, in an idle read. If the frame had been sealed by then, the loss of 99,000 samples waited in memory
for the next packet or the stop, and the feed stated none. Such a loss now gets its carrier header at once.
