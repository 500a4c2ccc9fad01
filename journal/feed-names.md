# Feed names

**Problem.** Feeds had only numbers. Names must work in every interface, survive the loss of etcd, and
leave the bytes of an explicit sealed cut unchanged by a rename.

| Where to keep them | Outcome |
|---|---|
| In `FeedInfo` of the placement | Not built. `recover` rebuilds the placement from segments, which hold no names, and every placement change would carry up to 64 KiB more. |
| In each `cluster.json` | Not built. The HTTP API, the console and metrics never see that file, and copies diverge. |
| In the credential table | Not built. It has the right replication, but a second job and a new format version. |
| A second table in the credentials' store | Chosen. The store became `TableStore<Table>`. It costs one more etcd poll per node and second, and at most 40 per second in a cluster. |

**Names appear in no answer.** A `name` in each window would change an answer's bytes at a rename, and
invalidate cached bodies and export checksums. A response header would reach 64 KiB with 1,024 feeds. So the
router replaces names with ids before any handler runs, and clients that show names read `/v1/feeds`. No
query code knows of names, and later endpoints accept them without a change.

**Former names stay valid**, so a rename breaks no script or collector. Binding a name forever was
rejected, because a typing mistake or a replaced feed could then never be corrected. Moving a name takes two
steps: it must first stop being its feed's current name.

**Limits.** A node that is cut off from etcd and its peers answers 400 for a name that it has not seen.
`collect --feed NAME` needs one answer from the cluster before it starts to read; with an id it does not.
