# Review of the proofs that a case is undecidable

An independent reader (a model), who wrote none of them, checked the proofs of [sample-proofs](sample-proofs.md), [continuity-proofs](continuity-proofs.md) and the
[manual's list](../docs/operators/input.md#undecidable-cases) against the code at 7cd3bfa7. Each got two questions: do both histories give the collector the same observations,
and can it tell that the case may apply without stating that? Counts are from the real programs. A verdict without a count is from reading.

Three claims of undecidability are wrong or too wide, and five silent miscounts have evidence that the collector does not use. The tests are in `tests/known_issues`.

## Samples

| Case | Proof | Can it tell, without stating it? |
|---|---|---|
| Members of one aggregate with spraying, or of two | Right at 1:N, and for flow samples only. An agent's counter samples can name each port's aggregate, and the decoder skips them. | It is stated, from the eighth change of one flow's sampler. |
| The same with single-packet flows | Right until a shared packet, which is when the row says that it is stated | **Yes:** no sample has a direction, and two sources report one pair of interfaces. 1,000 samples counted for 500, without a warning. A loss there would mark every ingress-only aggregate, so I know no small fix. |
| A one-armed router, the source 0, IPFIX without `flowDirection` | Right | **Yes.** "From the first repeated packet" holds only with an IP id, another TTL, or one port. With id 0, each of 5,000 distinct packets came exactly twice, and 10,000 counted without a loss. Floods do not repeat like that, so the share of pairs is evidence. |
| Two routers behind a relay, or two line cards | Right | It is stated. |
| A probe, or a router whose packets return | Right | It is stated once a link has both directions, as the row says. |
| A device's own packets | Right | **Yes.** The thresholds of 8 and 96 restart with each command, because the snapshot lacks `unmatched_count`. 900 omitted samples were a loss in one command, and only a warning in ten commands of 90. |
| Unconnected or linked switches | Right | It is stated only in the window in which the second agent appears. Later windows before the refusal count twice without a loss of their own. |
| An IPFIX restart that passes its former number | Right for the time before the next options record or template | **Yes.** A changed rate is stated afterward, but a changed template is not, although it is the same evidence: 31 packets counted for 21, with no unknown loss. |
| 2,920 bytes as two segments or six | Right | **Yes,** from the first packet, because the two sizes give different counts. One packet decides, and "another packet" never contradicts writes of one size: 201 packets counted for 601, and 1,001 for 401. |

The known issue of repeated datagrams has no proof. A forgotten copy has a sequence number that the feed has passed, and fills no gap, so the collector can tell.
It states that only if the datagram's time is older than the newest one and plausible. The other three cases counted 10,001 for 10,000, without a loss.

## Continuity

| Case | Proof | Can it tell, without stating it? |
|---|---|---|
| A full `.hdr` pipe | Right | **Yes:** `PipeMonitor` measures that time for any pipe. Stating it would mark `cat FILE.hdr`, so the manual makes waiting the writer's duty. |
| The time after a `.hdr` writer exits | Right | **Yes,** with the same cost. |
| Drops in dumpcap's ring mode | Right. Files of 8,736 of 50,000 packets had no count. | Only as for every pcap file |
| A file that is deleted while no follower runs, or unseen without inotify | Right | Both are unobserved time of the true length. So the manual was wrong that the second "goes unnoticed": `test_file_between_two_listings_is_unobserved_time`. |
| Consecutive late packets in a deleted file's period | Right for this ledger, which keeps 1,024 keys. A larger one would decide more. | It is refused with the cause. |
| A new collector whose clock and whose leader's clock are behind | **Too wide.** It shows that the order of two starts is undecidable. But the known issue is about a predecessor that has exited, which needs no protection, and a clean exit could be recorded. | The collector exits with the cause. It must also have started before the takeover. |
| The interface `any` | No proof, and none is claimed. | **Yes,** from the kernel's count of forwarded packets. |
| A restart of a capture within 15 ms ([bug](bugs/bug-short-capture-restart.md)) | Right for captures. | For `.hdr` files the limit is not 200 ms: a restart of 1.2 s within a pause of the follower left no gap. The follower knows of its pause, so it can tell. |

## The manual's list

| Case | Proof | Can it tell, without stating it? |
|---|---|---|
| A copy with shifted timestamps | **Wrong for a whole file.** [undecidable-defaults](undecidable-defaults.md) says that detection needs every key. The entry has the first packet's hash, the record count and the duration in microseconds, and periodic or replayed traffic does not repeat all three. It holds for an excerpt. | **Yes,** at the file's end, in time for a loss. 10,000 packets counted for 5,000. Synthetic captures with regular gaps would match too. |
| A copy with rewritten addresses | **Wrong for a whole file.** The paired history is a second tap with exactly the same timestamps, which is not ordinary use. | **Yes:** the period and the record count are equal. 10,000 packets counted for 5,000. |
| A copy with renamed interfaces | Right: `dumpcap -i lo -i any` | Only by the same equality |
| A later second capture with few, identical or periodic packets | Right | Only that a handover has occurred, as at each restart |
| Identical packets at a rotation | Right | Yes, and only the command's `ambiguous_packets` says so, not the feed. The error is at most 2w+1 packets. |
| A file that exactly repeats another | Right | Only as for every copy |
| A `.hdr` copy after 69,632 inputs | Right, by counting the ledger's states | Yes, and only `ambiguous_packets` says so. From then on it applies to every new file. |
| A stalled in-place upload | Right in all three rows of [in-place-uploads](in-place-uploads.md) | Only as for every reused inode |
| A compressed file that replaces a collected one | Right | It is 1 µs of unobserved time, which raises no alert. |
| A saved copy of a crashed pipe | Right | Yes, but the next live input states the time after the copy. |
| A crash with neither a cluster nor a spool | Right | No |
