# Invalidating caches after a forced takeover

## Problem

A forced takeover lets a log use its offsets again. The runbook told the operator to restart all nodes, and nothing enforced that. A search found eleven kinds of state that are keyed
by positions: four layer stores, delivered windows, log records, segment locations, window boundaries, summaries, explore answers and peers, frontiers and peak indexes, disclosed ends,
and a node's last view. Only the layers had a generation, and a computation that began before the rollback could insert its result afterward.

## Options

None was measured against another: a forced takeover is rare, so the choice was by the number of places that can be wrong.

| Option | Why not |
|---|---|
| The log's generation in every key and request | Every request type needs a field, and every caller a source for it. The frontier's rollbacks have another epoch than the log's truncations, and arrive later. |
| A generation in the placement or another etcd key | A node that lacks etcd, or whose watch is late, answers from the old state. |
| Nodes restart themselves | Stops all feeds, and a node that has not restarted yet refills the others. |
| **A count in every RPC envelope** | Chosen. |

## Design

The count is a Lamport clock in two unused bytes of the envelope's header. A node adopts a higher count, and empties its caches, before it handles the message. Whatever tells a node of a
record after the rollback thus first invalidates it, without any assumption on timing. Heartbeats spread the count to idle nodes.

- Two takeovers at once can both raise the count from N to N+1. That is safe: a log has had no leader for at least 3 s before a forced takeover, so any invalidation in that time is final for it.
- A `CacheStamp` from before a computation decides whether its result may be cached. `LayerKey` has one, so `LayerStore::insert_layer` is the only check for layers. `SingleFlight` joins no older task.
- Stored summaries survive in the publisher's log. The publisher raises the count again once its frontier states the rollback, also after `recover`. Between the two raises,
  `is_summary_intact` compares a stored summary with its feeds' truncations.

## Cost

Two bytes that were reserved, and one atomic load per message and cache access. A forced takeover empties the caches of all feeds twice, and the tile owners rebuild their layers, as after the
restart that it replaces. While the count is above 0, a node asks each feed's leader once before it uses a stored summary of that feed. Nodes of 0.4.0 ignore the count, and still need the restart.
