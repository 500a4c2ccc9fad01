# Admin changes are a compare-and-swap

## Problem

A request that waited in a paused node or a proxy could apply after its client had repeated it elsewhere and made further changes.
0.3.0 dropped a request if its node saw the client's disconnect (`check_client`), with a 1 s probe to tell that from a half-close.
That cannot work behind a proxy or in a partition, covered three of the five kinds of change, and needed a list of revoked tokens and
a listing before each `remove-credential` besides.

## Options

| Option | Result |
|---|---|
| Notice the disconnect (0.3.0) | The expected failure with an open connection |
| A request id only | Recognizes a repeat, but not an abandoned request that never applied |
| `If-Match` only | The repeat of an applied request gets 412, so the client cannot tell whether it applied |
| Both, with an ETag in each table and in the placement | Three formats change, and 64 ids (2 KiB) travel with every placement. Not built. |
| **Both, with one ETag in its own etcd key** | One function prepares the transaction, and each change adds its keys |

Three details matter:

- A change that alters nothing also replaces the ETag. Otherwise a delayed drain applies after an undrain of a node that was not draining.
- The new ETag is a hash of the request id, the expected ETag, the method and the target, not the id itself. With the id itself, a script
  with a constant id would get 200 for a revocation that did nothing.
- The first ETag is etcd's generation id, so a request from before `recover` does not match the rebuilt etcd.

`remove-node --confirm-stopped` changes both tables and the placement. The tables' commits only test the ETag, and the placement's commit, which
comes last, replaces it. A late attempt thus cannot declare a node stopped that was added again.

A forced takeover needed no change: `recover` writes to etcd itself, conditionally on the revision of the log's head. The console and the Python
client make no admin changes.

## Cost

- Programs that call these routes by HTTP must change, and get 428 until then.
- Unrelated changes conflict. `trafmat admin` reads the ETag again after a 412, unless one of its attempts had an unknown outcome; then it could
  have applied more than 64 changes ago, and the command fails. 24 concurrent `add-credential` commands all succeed.
- A refused request (404, 409) leaves the ETag, so a delayed copy of it can still apply if the cause ends without an admin change, as when a node stops.
  It undoes nothing.
