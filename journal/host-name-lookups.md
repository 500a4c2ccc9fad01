# Slow host name lookups

With its primary name server down, glibc takes 5 s per lookup, and connection timeouts are 3 s. Two known issues followed
(`bugs/bug-slow_lookups_fail_query.md`, `bugs/bug-slow_lookups_block_etcd_join.md`).

## trafmat's own connections

A result was cached only for as long as its lookup took, so each new connection after a quiet period timed out once.

| Option | Result |
|---|---|
| Longer timeouts | Delays every failover |
| A cache with a fixed lifetime | Expires during the outage, and delays a changed address |
| **Look up each time, and use the last address after 100 ms or a failure** | Chosen. A working name server still applies a change to the next connection. |

The cache does not help a node that has never contacted a peer, as in the `query` failure, so nodes look up every name in a new placement once.

**Cost:** one short-lived thread per peer name at a node's start. A name that was deleted keeps its last address until the process exits; TLS still verifies the host.
A command starts with an empty cache, and takes about 8 s during such an outage.

## etcd

The old test replaced etcd with `true`, so retrying in the launcher would have passed it. That was not enough. With real members and two mock name servers, of which the
first is silent, the launcher got its member list after 6 s, and etcd then exited with `lookup etcd.test: i/o timeout`. Its dial timeout is 1 s plus the election timeout, 1.3 s here, and
includes the lookup. Members that merely restart have the same limit.

Raising the election timeout above 4 s would delay every failover. With `RES_OPTIONS=timeout:1`, the join and a restart of all members succeed, so the launcher sets it.
A name server that needs more than 1 s could not have served etcd before either.

**Limits:** a statically linked etcd ignores the variable. Two failed name servers, or several search domains before the matching one, still exceed 1.3 s.
