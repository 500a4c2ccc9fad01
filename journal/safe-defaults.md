# Safe defaults

A review reread every caveat in the manual and ran the product as an outside client. These cases had
more than one reasonable fix.

| Problem | Chosen | Rejected |
|---|---|---|
| `collect` sent the packets of a corrupt gzip file before it reached the checksum. Sealed windows never change, and the repaired file was then appended in full. | Decompress a file once before sending it. Keep each compressed member of a pipe in memory until its checksum passes, up to a quarter of the machine's memory. | Leaving pipes unverified, which was the first choice and still acknowledged corrupt packets. A temporary file: real addresses must not reach a disk. |
| A file that shrank below its committed length failed the digest check, so it was appended as a new file. | Store 4-byte digests of the first 16^k headers in the cursor (at most 24 bytes). A shorter file that matches them is refused. | Refusing every shorter file, which breaks rotation under one name. Reporting success, although the headers after the last digest cannot be checked. |
| Duplicate sFlow datagrams were discarded by the socket listener only, so a capture on `any` counted them twice. | Discard them in the decoder, with an exact set of the last 65,536 hashes. | The listener's direct-mapped table: a collision evicts an entry, so it misses about one duplicate in seven at a distance of 10,000. |
| `analyze` without a key printed real addresses. | A random key, and `--real-addresses`. Pseudonyms differ between runs. | A fixed default key, which anyone could invert. |
| The fan-in of a prefix counted links, while a drill-down counted distinct sources. | Name the grouped rankings `top_source_links` and `top_destination_links`. | Exact distinct counts: every (prefix, peer) pair would travel to the prefix's reducer, which restores the hot row. Not built. |
| A batch of 2^22 headers exceeded the budget of a 64 MiB node, and got 429 forever. | Admit one such body at a time. With uniform addresses, the peak resident size was 123, 156 and 192 MiB at limits of 64, 128 and 192 MiB (one run each). | 413, because the batch size is part of the interface. |
| A new credential got 401 from other nodes for up to 3 s. | Push the table to all nodes before answering. | Reading etcd for each unknown token, which lets any client load etcd. |
| A truncated gzip member was counted with a warning, although corruption in it cannot be detected. | It is an error, as in `gzip`. `collect` sends nothing of that member. | Keeping the packets of a file but not of a pipe: neither has a checksum. |
| Gzip data that was corrupt within its first 4 KiB failed the probe, so on standard input it was sent as `.hdr` records. | It is an error if the other header fields are also valid and most statuses are undefined. | Trusting the signature, which is also a valid source address. |
| Receive offload merges a flow's packets before libpcap sees them, and is on by default. | Refuse the interface and print the `ethtool` command. | Turning it off, which needs `CAP_NET_ADMIN` and outlives a killed collector. Estimating the count from the length, which is not exact. |
| In concatenated pcap files, the second file header counted as a packet and then caused an error. | Recognize a file header where a record has length 0, which costs the common path one comparison. | A clearer error. |
| Servers required TLS off loopback, but a client without `ca_file` sent its token and real addresses before any server could refuse. | The clients refuse to connect. | |
| A retired feed answered 404 to a repeat of a committed batch, which invites sending it to another feed. | Apply the duplicate rule first. | |

Rebuilding etcd took the oldest stored segment for the retention floor. After a roll before a log's first
commit, that segment holds only uncommitted records, and the feed would have refused sequence 0. The log
simulation checked only that no committed record is lost; once it also compared the floors, seed 7104
failed. Such a log is now rebuilt empty, and any other gap above the marked floor is reported.

One assumption about etcd was wrong. A transaction without operations counts as serializable, so a
member without a quorum confirms its conditions from a stale copy. The credential poll used one. The
client now adds a linearizable read, and `MemberWithoutQuorumConfirmsNoCondition` fails without it.
