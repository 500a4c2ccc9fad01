# Credentials, and etcd on loopback

## Where credentials live

Adding a feed must take one command and no restart, and a revoked token must stay revoked.

| Option | Problem |
|---|---|
| A file on each node | Each change must be copied to every machine |
| Signed tokens and a revocation list in etcd | Losing etcd's data makes revoked tokens valid again |
| Token hashes in etcd only | Losing etcd's data locks out the operator who must repair it |
| A revisioned table in etcd, saved by every node | Chosen: the highest revision wins and is written back |

The saved table has a checksum because one flipped bit in its revision would otherwise make a stale
table win. Nodes poll every 3 s with a transaction that only compares the revision. A watch was the
first implementation; it was dropped with the etcd client's last watcher.

## A web page can write to a local etcd

Checking `Origin`, `Sec-Fetch-Site` and `Host` protects the nodes' API, but etcd's JSON gateway has no
such check: a CORS setting stops a page from reading a response, not from sending a `text/plain` POST
that deletes segment metadata. `up` therefore gives etcd mutual TLS even on loopback.

etcd stores its peer URLs, so a three-member cluster could not reopen on other ports. Its members
use Unix sockets with relative names instead, which also lets a cluster directory be copied.
