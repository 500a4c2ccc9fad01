# Assumptions about etcd, OpenSSL, Linux and capture formats

## Problem

The code that calls these was written from memory and tested only against the behaviour that its
authors expected. A model that wrote none of it compared each assumption with a source.

| Subject | Source that was read |
|---|---|
| etcd | Debian's source of 3.4.23: `etcdserver/{v3_server,apply,quota,server,cluster_util}.go`, `api/v3rpc/{key,quota}.go`, `rpctypes/error.go`, `embed/serve.go`; grpc-gateway 1.6.4, `runtime/errors.go` |
| OpenSSL | 3.0.22's pages for `SSL_get_error`, `SSL_shutdown`, `SSL_set1_host` and `SSL_key_update`; RFC 8446 section 5.5, as quoted in other TLS implementations |
| Linux | `fsync(2)`, `fallocate(2)`, `rename(2)` and the `O_DIRECT` notes of `open(2)` |
| Captures | `pcap_get_required_select_timeout(3PCAP)`, `pcap_stats(3PCAP)`; quoted passages of the pcapng draft (simple packet block) and of sFlow 5 (datagram and expanded flow sample) |

## Wrong assumptions

| Assumption | Fact | Outcome |
|---|---|---|
| A TLS connection can carry any amount | One AES-GCM key is good for 2^24.5 full records, about 390 GB, and OpenSSL never replaces it. | Fixed: a key update every 2^16 records. The test counted 0 updates before. |
| libpcap's descriptor reports every error | While an interface is down, libpcap must be polled. `collect` hung until `SIGTERM` when a veth went down and was then deleted. | Fixed |
| An empty disk needs no operator | The first three hosts keep an etcd member on the same disk. With an empty directory it exits with `has already been bootstrapped`, so etcd stays at two members. If no peer answers, it skips that check and starts. | The runbook has the replacement, which was run on three members. `trafmat status` still does not show single members. |
| etcd that answers reads can be written | The `NOSPACE` alarm refuses every put until an operator disarms it. Reproduced with a quota of 8 MB. | The runbook has the commands, which were run. No metric shows the alarm. |
| `trafmat init` can renew certificates | It refuses an unchanged deployment, and a node added later expires with the authority. | Documented |
| Ephemeral ports begin at 32768 | On machines with `ip_local_port_range` 16384 to 32767, `up --base-port 0` found no free range in 8 of 63 tests. The same 63 passed in a network namespace with the default range. | Documented, not fixed |
| A segment with a footer is durably closed | After a kill between the write and its `fdatasync`, the restart synchronized only files without a footer. No record is at risk. | Not changed: the takeover marker does not rely on it. |
| A failed creation leaves no file | It deleted the segment's name, not that of the spare file being reused. | Fixed in 2abc1b6 |

## Assumptions that hold

| Subject | Checked |
|---|---|
| etcd limits | 128 operations and 1.5 MiB per transaction. A takeover closes about 16 segments, and `recover` writes 120 at a time. A put may not overlap a deleted range, and puts below the floor are dropped first. The gateway accepts responses of 2 GiB. |
| etcd reads | A transaction without operations counts as serializable, so the client adds a range. Later pages name the first page's revision; a compacted one gives 400, which the client makes retryable. Compaction is periodic by default. |
| etcd errors | Any error can follow an applied write: a timeout, and even `NOSPACE`, because `quotaApplierV3` applies first. The log repeats its compare-and-swap and then compares the head. The credential store skipped its broadcast on such a retry until a381610. |
| Watches and leases | Not used |
| OpenSSL | The error queue is cleared before each call and read on the same thread. `SSL_shutdown` is skipped after a fatal error. That `SSL_set1_host` matches an address literal is not in its manual page, so a test now covers it, with expiry on both sides and a stale error queue. |
| `fsync` | Each creation, rename and deletion of a segment synchronizes its directory. A failed `fdatasync` is never retried, also with `ENOSPC`. An export's rename is not synchronized; it can be repeated. |
| `fallocate`, `O_DIRECT` | Direct writes are still followed by `fdatasync`. Offsets, lengths and buffers are multiples of 4 KiB, short writes continue, and a node does not fork. |
| pcapng, sFlow | The simple packet block's interface and length; the field order of datagrams and expanded samples. The other layouts were only read, and are tested with sample captures. |
