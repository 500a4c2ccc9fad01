# A feature version, so that upgrades need no stop

## Problem

The upgrades to 0.3.0 and 0.4.0 stop the whole cluster, because the RPC hello required one equal version, and a release wrote its new formats
from its first second. Whatever replaces that must already be in the *older* of two releases, so it had to ship before it has a feature to gate.

## Decision

The placement has one number, and each node's entry has the range that its latest process supports. 0.4.0 supports [4, 4]. The number continues the RPC
versions 1 to 3, so the hello keeps its 16 bytes, and earlier releases fall below the minimum without a special case.

| Question | Chosen | Rejected |
|---|---|---|
| Who raises it | The operator, by an admin change | The last node that joins: there would be no time to observe the release and return. |
| Where it is stored | The placement | A key of its own: a raise and a join would then need a transaction on two keys. In one value, their compare-and-swaps exclude each other, and the deltas distribute it. |
| The handshake | The client states its maximum; the reply has the lower of that and the cluster's version | Requiring a collector to support the cluster's version: collectors are no members, so a raise could not check them and would stop their feeds. |
| A collector that is too new | A retryable error | A permanent one: a paused node that has missed the raise would end a valid collector. |
| Recovery | The highest version on any disk; ranges are unknown until each node joins | Saving the ranges: a host may have been reinstalled with another release. |
| Testing mixed ranges | A second executable that replaces one function at link time | A setting that claims a range: an operator could raise a cluster to a version whose meaning the next release defines. |

## Races

- **A raise between a node's start and its join.** The join is left out in its compare-and-swap, and a node exits when it sees an unsupported version.
- **A raise just after a downgrade.** The placement still lists the previous process's range, and the node serves replica requests before it joins. So a
  process with a lower maximum commits its range before it answers. Doing that for every changed range would make 400 upgraded nodes compete for one key,
  whereas joins are batched.
- **Not closed:** a delayed join of the previous process can list the old range again until the node rejoins. After a raise in that interval, the node exits at
  the next placement that it sees.
- **Not closed:** if etcd is lost before any disk has saved a raise, recovery returns to the previous version. The raise has then not been answered, unless every save failed.

## What is tested

`tests/compatibility/test_feature_version.py` upgrades three nodes from [4, 4] to [4, 5], downgrades and upgrades one, and raises the version, during HTTP batches,
collectors of both ranges and checked queries. Versions 4 and 5 have equal formats there, so this tests the mechanism, not a later release's use of it.
Nothing enforces the rules in docs/design/development.md except an upgrade from the previous release's binary.
