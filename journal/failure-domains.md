# Failure domains

## Problem

`init` accepts a host list with repeats, but placement knew only nodes. `tests/system/test_host_loss.py` gives hosts
loopback addresses and erases the disks of one. Before this change all four cases failed:

| Case | Result |
|---|---|
| Hosts of 3, 1 and 1 nodes; 3 hosts of 3 nodes | The feed refused to serve: `node 0 lost its copy, node 4 restarted, node 2 lost its copy` |
| An audit record from node 0, on hosts of 3, 2 and 1 nodes | All three copies were on node 0's host |
| A third host is added | It got no copy of the existing parts within 240 s |

## Decision

`FailureDomains` maps each node to a domain. It is derived from the placement, so no stored format changes, and
`get_domain_name` is the only function that knows about hosts. If no host is shared, or fewer than three have a node that is
not draining, its map is empty: every node is its own domain, and each caller runs its earlier logic. The
simulations' existing seeds, including those that assert a planted defect or a past bug, pass unchanged.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Log group while one of three hosts is down | Two members, on two hosts. The log then behaves as one of three nodes with one down, so the commit and fence rules are untouched. | A third member on a used host. Two members of one host could commit, so the quorum and the fence would both need to know domains, and would disagree after a change of the placement. |
| Repair of a segment while that host is down | None. The segment stays degraded until the host returns or is drained. | A third copy on a used host. It copies a third of all data after 10 s, and again when the host returns. |
| Two hosts | As one. | Spreading. A quorum across both stops ingest when either is down. |
| Draining hosts | Do not count. | Counting them: the drain of one of three hosts could never finish. |
| Group width | At most twice the hosts minus 2, and still one node fewer than are usable | Keeping a free host slot for a late part gives 3+2 instead of 4+2 on three hosts. A late part can move within its host instead, because a manifest names one node per part. |
| Grouping | The shuffled data parts are ordered by host, and part i goes to group i mod G | The plain shuffle can put three owners of one host into a group, whose third part must then be forwarded. With the ordering, a property test finds no forwarded part on equal hosts. |
| Receipts with three parts on a host | Outdated, so the writer reads the layout and writes again | Invalid: an honest writer's layout can be older than the third host. |
| Existing groups that are too wide | The planner's loop for narrow clusters adds copies until no loss of a host is fatal | Encoding again: manifests never change. |

The log simulation with 5 to 12 nodes on 3 or 4 hosts checks that each commit and each closed segment is on two hosts, and ends with the
permanent failure of one. The part simulation checks that a healthy group survives any host; in half of its seeds the hosts
appear only after 20 s. Both passed 3,000 seeds.

## Costs

- With three hosts, each stores a copy of every segment, whatever its node count, and parity is 50% instead of 25%.
- A host with more than twice as many tile owners as a frame has groups gets some of its parts forwarded.
- A change of the domains makes each leader read its manifests once.
- The leader derives the domains for each split frame: one hash per node, beside one signature per node. Not measured.

## Found afterward

An independent tester (a model) found two cases that I had missed.

- A new log needed half of the *nodes*, so `add-feed` while a host with three of five nodes was down made queries of all feeds get 503.
  All domains but one now suffice too, because every commit is in two.
- A recovery without two of three hosts kept manifests whose parts were gone; see [lost-parts.md](lost-parts.md).

## Not covered

A cluster whose third host has not joined yet, also just after `recover`, which keeps no addresses, places by node until it does.
The voters of the credential table are counted by node; etcd has the table too. `recover` still tolerates one missing node, not one host.

## Zones

Hosts of one rack fail together, so the domain's name is now the node's `zone`, which defaults to its host. Every caller of
`FailureDomains` followed without a change, including the repair of existing segments and parts.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| One or two zones | The hosts are the domains, and then the nodes. `status` names the zones whose loss is fatal. | Nodes at once: naming two racks would have removed the protection against the loss of a host. |
| Where `status` says so | `fault_tolerance.limits` | `warnings`: every `up` would have one for ever, and the runbook waits for that list to be empty. |
| etcd in `init` | Five members if no zone needs three, else three in three zones | Five in any case: with zones of 5, 1 and 1 hosts, the large one would have a majority. |
| etcd in a reopened `up` | The count in the configuration | The policy's count: a cluster of seven nodes from 0.3.0 has three members. |
| `init --zones` | One name per host | A count, as in `up`: real racks do not alternate. That difference hid two bugs; see [acknowledgement-gap.md](acknowledgement-gap.md#racks). |

An etcd member's zone is that of the nodes on its host. The members of `up` share one host, so `status` does not check their zones.
[log-members.md](log-members.md) has the logs' side.
