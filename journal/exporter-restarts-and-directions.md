# Exporter restarts, and one rule for both directions

## A restart while the collector has crashed

The snapshot of a steady stream was written once, so after a crash its sequence numbers were erased. My first idea, to keep them as a lower bound, could not work alone:
in the tester's script the stored number is that of the first commit, and the restarted exporter is already at 11.

| Option | Result |
|---|---|
| Discard templates and rates after every crash | Always right, but loses all records until the next template, typically for minutes. Rejected on paper. |
| A snapshot in every commit | Had filled logs in 0.3.0. |
| Renew the snapshot, at intervals that double from 100 ms to 60 s after each configuration change | Chosen. At most 12 snapshots in the 200 s of the unit test. The interval is at least 50 µs per byte, which limits it to 20 KB/s. |

0.4.0 discarded a restarted exporter's templates only in a new process, because exporters that number their messages wrongly are always behind the expected number. They never step back behind
their own previous message, though, so that is now the condition, and it applies in every process. A step to 0 within the same second of export time keeps the configuration: a message
without records may have brought the new one, and an existing test has such a stream.

## sFlow of link aggregates

A sample names its data source, its input and its output. If the source is a member of one of the two, the sample does not say of which.

| Evidence | Result |
|---|---|
| The aggregate is in every sample of its member | Decides after a few samples if the device has more than two interfaces. Used. |
| The other interface is a data source itself | Used only once a source has shown several interfaces. At first it decided alone, and omitted the samples of a system test whose sources all state the same two. |
| Two sources report one packet, or one flow 8 times in turn | The only evidence between exactly two aggregates. It shows that the sources are on opposite sides, not which is which, and either choice counts once. Used. |
| The `lag_port_stats` counter record | Exact, but optional, and polled only now and then. Not built. |

With two aggregates, 40 flows and independent samplers, 176 of the first samples counted twice before the third kind of evidence was complete, and later ones were exact. The feed states that period as one unknown loss.
A tester then showed that one IPsec tunnel passed for that evidence, so it now needs most flows, and no tunnel (bugs/bug-sflow-tunnel-on-lag-loses-member.md).
A neighbor that sprays all flows over the members of an aggregate, on a device with only two interfaces, would be taken for both directions. I had no capture of a real switch.

## Snapshot version

A collector does not know whether one of 0.4.0 will follow it, and that release refuses a later version. Version 3 is therefore written only while an exporter needs it: one with IPFIX egress records,
with egress samples at aggregates, or with a scope beyond the former eight elements.

## Not solved: linked switches

Two samplers at 1:N share a packet once in N samples, so with single-packet flows no collector can detect the link sooner. Holding samples back until then has no bound, because unlinked agents never give
evidence. The refusal therefore states one unknown loss, unless it comes at the first sample of a data source, or the feed has no samples yet. Before it, the feed has no mark.

## Cost

CPU seconds of `analyze`, three alternating runs each, on a loaded machine:

| Input | 0.4.0 | Now |
|---|---|---|
| 2 million sFlow samples of ports | 0.18 to 0.23 | 0.18 to 0.22 |
| The same of two aggregates, all of which are hashed | 0.12 to 0.13 | 0.30 to 0.33 |
| 2 million IPFIX records with `flowDirection` | 0.10 to 0.15 | 0.17 to 0.22 |
| 4 million TCP packets | 0.06 | 0.06 |
| The same with `--mtu` | 0.06 to 0.07 | 0.07 |
