# Safe defaults

A review reread every caveat in the manual and ran the product as an outside client. These cases had
more than one reasonable fix.

| Problem | Chosen | Rejected |
|---|---|---|
| `collect` sent the packets of a corrupt gzip file before it reached the checksum. Sealed windows never change, and the repaired file was then appended in full. | Decompress a file once before sending it. A pipe stays unverified. | Buffering a member: it has no size limit, and real addresses must not reach a disk. |
| `analyze` without a key printed real addresses. | A random key, and `--real-addresses`. Pseudonyms differ between runs. | A fixed default key, which anyone could invert. |
| The fan-in of a prefix counted links, while a drill-down counted distinct sources. | Name the grouped rankings `top_source_links` and `top_destination_links`. | Exact distinct counts: every (prefix, peer) pair would travel to the prefix's reducer, which restores the hot row. Not built. |
| A batch of 2^22 headers exceeded the budget of a 64 MiB node, and got 429 forever. | Admit one such body at a time. With uniform addresses, the peak resident size was 123, 156 and 192 MiB at limits of 64, 128 and 192 MiB (one run each). | 413, because the batch size is part of the interface. |
| A new credential got 401 from other nodes for up to 3 s. | Push the table to all nodes before answering. | Reading etcd for each unknown token, which lets any client load etcd. |

One assumption about etcd was wrong. A transaction without operations counts as serializable, so a
member without a quorum confirms its conditions from a stale copy. The credential poll used one. The
client now adds a linearizable read, and `MemberWithoutQuorumConfirmsNoCondition` fails without it.
