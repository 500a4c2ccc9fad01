# Hedged shards, part writes and peer health

## Problem

Every large query waited for every tile owner. A paused one stopped them all until it was marked down, and a slow one until it
was overloaded: 3.7 s in the first table below. With etcd down, nothing could be marked down. An [earlier attempt](late-nodes.md)
to go around late nodes collapsed the cluster, because there was no second copy of the layers and no limit on the extra work.

Figures are from 8 cores of a machine on which eight others were building and testing, with a load average over 100.
Single runs show only large differences.

## What is hedged

| Option | Outcome |
|---|---|
| Race a second attempt of the whole evaluation | Not built. One answer counts by construction, but one slow node would double all work. |
| Hedge shards in every round of the exchange | Not built. A fetch drains its outbox, so each shard would have to keep every round's messages. |
| **Hedge the scan, and restart the attempt if a chosen shard is lost later** | Chosen. A slow node is already late in the scan, and a pause hits only the exchanges in flight. |
| Send a suspect's tiles only to its standbys | Not built. Nothing would show when the node has recovered. With both calls, its first timely answer ends the suspicion. |

A standby holds its own shard and a piece of the replaced one, so a node id no longer names a shard. No node is asked twice for
one tile, so the node and the first tile do. That needs no counter shared between the coordinator and its relays.

A restart costs about as much as the attempt so far, so an exchange waits that long for a silent node, up to 3 s. A fixed 150 ms
would discard a full exchange of 30 s for one hiccup.

A shard is compared with the time by which three quarters had answered, not with the median. After a failure, ten of 28 nodes
are promoted and late together, and their own standbys lack those tiles.

My first version hedged only the owner's call. The test with two stalled nodes hung, because each was a standby of the other.
Substitutes are now compared with their siblings in the same way.

## Telling a paused node from a costly call

A pending call says nothing, since an evaluation can take seconds. A waiter therefore has the node pinged, but only after 50 ms
without any response from it, and once per process. Silence is counted in the observer's timer ticks, so a process that resumes
from a pause accuses nobody. Silence expires 1 s after its probe: otherwise a writer, which never probes, would avoid a node forever.

## The budget

gRPC's throttle charges every retry. Here a slow node among six needs a hedge for a sixth of all calls, which no small ratio
allows. So a read's hedge returns its token if its answer is used: the bucket limits wasted hedges to 1% of the shard calls, and
useful ones to 32 at once. A failed peer needs no token. Each kind of call has its own bucket, or cheap calls would pay for hedges
that cost several shards each. A part's hedge gets no refund: it nearly always wins, and its cost comes later, when the holder
forwards the tiles over the same slow link. It waits 200 ms, twice the delay of the earlier collapse, and 750 ms without a token.

## A slow node is on the path of its own hedge

I expected the standbys to hide a slow node. They read their tails from its parts, sometimes with it as the scanner, and it
answered every ping. The request now names the replaced nodes, and the substitute avoids them for 1 s.

8 nodes, 8 feeds, 30 million packets/s. For 10 s one node runs on one core for 4 ms of every 20. One run each:

| Build | Slowest query | Queries over 1 s | Longest acknowledgement gap |
|---|---|---|---|
| Before | 3.7 s | 72 | 0.44 s |
| Standbys and hedges | 2.8 s | 58 | 0.58 s |
| With the replaced nodes in the request | 2.0 s | 10 | 1.04 s |

The slow node led a feed, and kept it for 4 to 7 s. The hedges hide it from the overload detector too, which is a cost.

## The publisher

A successor knew neither the age of the frontier nor the analysts' demand. Every feed was stale until polled, so it published at
once, without evaluation, and 33 cuts were evaluated on demand during the failover.

| Option | Outcome |
|---|---|
| Store the lag in the record | Rejected: it would compare two machines' clocks. |
| Clients send their last view to the successor | Rejected: a delayed request overstates the freshness. |
| **The successor takes the last view of its own process** | Chosen: one monotonic clock. A node that served no query starts as before. |
| Serve without the publisher, under a lease | Not built: every frontier would take effect a lease later. |

A trace then showed the successor starting 44 evaluations at once, of which 22 were open cuts that the takeovers had already
made obsolete. It now omits those for 2.5 s. Neither change was measured alone.

A feed's leader is not bypassed. Its followers could prove a committed tail, but not that the segment is still the open one.
Live queries and window lookups therefore wait for the failure detector and the takeover, 0.55 to 0.9 s.

## What was deleted, and what was not

The overload detector lost its rules for stragglers, suspected and sole feeds, rebuilds, growing delays and outlying traffic:
360 lines became 210. One cooldown that doubles replaces them. Three known issues hold without them. The limit for a busy cluster stays,
because hedges do not add capacity.

The pause rules had nothing to do with slow nodes: they protect the 5 s of a new window when all nodes are saturated. Seconds until
that window's answer, in the two scripts that motivated them, on four cores:

| Build | Level 27 on nodes of 256 MiB | Five nodes on one core |
|---|---|---|
| Feed pauses and deferral of background evaluations | 2.7, 2.8 | 2.4, 2.7, 2.3 |
| **Deferral only** | 2.9, 3.1, 3.5 | 4.0, 3.1 |
| Neither | 5.5, 7.1 | 4.0, 4.0, 3.5 |

So the three pause rules are deleted, at a cost of up to 1.5 s of margin, and the deferral stays.

The tables of the part writer, the raw frame router and the copy reader are now the peer health table. Two exclusion maps stay per
log. An exclusion in `NodeSelector` makes its log roll the open segment, so one timeout would roll every log of the process.
`HolderTable` excludes the target of a failed repair, so one feed's unreadable part would stop the repairs of all.

## The rebuild exemption came back

With the simplified detector, `LoadControllerTest.RebuildAfterAFailureOverloadsNoNode` failed once tiles went to their standbys: a node that the rebuild slows
lost its tiles when the cooldown of 5 s ended. In a saturated run the detector also took two of the five remaining nodes. The test was right, so the cooldown after a
failure now lasts until the rebuild ends. A node that is really slow keeps its roles for that long, behind hedges.

## The whole system

`failover --feeds 8 --rate 24M --duration 34s --checks 0` on 8 contended cores, against the code before standbys, hedges and zones. No run is valid, and the third old run did not finish.

| | New | Old |
|---|---|---|
| Slowest query after the kill, s | 2.02, 0.14, 0.78 | 0.33, 1.07 |
| Slowest query while the publisher is paused, s | 1.69, 1.77, 1.67 | 1.75, 2.09 |
| Acknowledgement gap in that pause, s | 0.80, 0.76, 0.79 | 1.18, 1.15 |
| Refusals | 1, 0, 0 | 0, 0 |
| ns per packet | 167, 156, 160 | 154, 151 |

With a slow node, one run each, the slowest query fell from 3.7 to 2.0 s, and the acknowledgement gap rose from 0.44 to 1.04 s. Shard hedges were 0.2 to 0.4% of the scan calls.
Their cost under overload was not measured. Three untested suspects there: a winning hedge gets its token back, a false hedge makes its substitutes avoid a healthy node for 1 s, and queries
wait for a feed leader's takeover.
