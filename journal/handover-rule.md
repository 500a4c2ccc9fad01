# One rule for a change of a feed's observation point

## Problem

Testers found seven double counts at handovers. Each pair of kinds had its own test for "a second capture": `overlaps_follower()`, `has_concurrent_entry()`,
`begins_before_end()`, `RepeatedTail` and `add_delayed_range()`. All looked only at the input's first record, and sent when their test did not match.
A late record, another interface name or a resumed file each disabled one.

## Invariant

A record of a follower, a live pipe, an interface or a socket is never sent if a second capture covers its time. `Handovers` decides that once for each
predecessor, when the input first comes near it, at any offset. A predecessor is a run of entries of one observation point.

| Evidence | Conclusion |
|---|---|
| The periods overlap by more than one capture's reordering: 1 ms for a pipe, 51 ms between followers, 1 s after a late record. Other files of the same follower count. | Second capture |
| The input has the predecessor's last packets | Second capture, with the measured delay |
| Another path is known, one side has no keys, or a stream was not closed | Second capture |
| None of these | A continuation, which is compared like any file |

A second capture covers its ranges on all interfaces, and 750 ms or the measured delay around them. If the predecessor's last 1,024 keys are known, the discard ends
with the last record that has one of their hashes.

The evidence for the second row is new. Each entry has a sample of about 65 (time, hash) pairs of its last 5 s, which commits with every frame. So it exists for an
unclosed entry and a deleted file. The sampler skips hashes that recur, so IPv6 and constant IP ids do not displace the useful ones. For an entry of 0.4.0, the boundary keys are sampled.

## Options

| Option | Verdict |
|---|---|
| Always discard 750 ms at another observation point | Tried in an earlier session: the next day's directory lost 750 ms, and so would each restart of a pipe. |
| A longer fixed margin | Moves the limit, and loses that time at every handover. |
| The packet with the least hash of each interval as its sample | Rejected: a pass over all keys, and one flow with a constant id can win every interval. |
| End the discard where the last 16 packets appear in order | Rejected: a path that delays 1% of its packets leaves those 16 intact, and repeats others after them. |
| Search 5 s after every restart | Rejected: traffic that recurs each second with constant ids is identical to a delay of 1 s. Without other evidence the limit stays 750 ms. |
| One hash that occurs once, at a delay that no other key contradicts, is evidence | Tried. 21 of 4,000 seeds discarded up to 5 s or repeated a packet, and 3 clean restarts discarded. Where other hashes recur, up to three are now needed. |
| One old key for each 250 ms | Tried: too few for those three. It is now 150 ms. |

`handover_property_test.cc` draws both kinds, five kinds of traffic (unique, 80% IPv6, half constant ids, ten flows, a flood), 25 to 5,000 packets/s, delays from -0.5 to 3 s,
jitter, late records, interface names, rotations and deleted files. It requires no duplicate and a bounded discard, also for a follower that takes over again, and no discard in a
continuation. 4,000 seeds of each of its three tests pass; CI runs 100.

## What a tester found in the first version

| Wrong guess | Effect | Correction |
|---|---|---|
| A hash that occurs once in the sample and once in 750 ms is unique | Hosts that send every 500 ms with a constant id made 37 of 59 continuations discard packets. | The sample has the previous occurrence of its last hashes, and a match is confirmed over twice its delay. |
| Three votes suffice, and one unless the sample's own hashes recur | 2 of 118 continuations of ordinary flows discarded packets. | Four are needed once any of the first 256 keys recurs. None of 354 continuations now discards. |
| The last 16 keys arrive in order | One swapped pair of recurring hashes let 3,000 packets count twice. | Ten or more distinct hashes may lie in any order within 24 keys, and a mirror port's copies count once. |
| Any file of 0.4.0 can be a follower's | Another interface's whole capture was discarded. | Only a run with an unclosed file is a predecessor. |

The stricter votes have a cost. In that tester's 125 handovers with constant ids, 5 of 100 with ordinary flows repeat 2 to 11 packets, and 8 of 25 with nearly only periodic hosts repeat up to 21.
None of those states a loss. Each successor began less than 100 ms before the predecessor's end, or after it.

## What stays undecidable

A collector sees only the bytes and times of both captures. In each row, those are equal for two histories that need different counts.

| History that is assumed | The other one | Error |
|---|---|---|
| A restart during a flood of identical packets, or of few flows that a path reorders, without an overlap | A longer path | Up to 750 ms count twice |
| A second capture | The sender repeats its last distinct packets, IP ids included, within 750 ms of a restart | They are discarded, with a stated loss |
| New traffic | A path over 5 s longer, or over 750 ms without an overlap or without distinct packets | The excess counts twice |

One more limit is not undecidable: an interface has only addresses, and a capture's key mixes them with the IP id. So a delay over
750 ms between an interface and a capture is not measured. A loss is stated there.

## Cost

About 500 bytes in each ledger update of a follower, a live pipe or an interface. A live pipe of 10 million packets took 0.49 to 0.55 s of user time against 0.48 to 0.62 s before at
1 million packets per second of capture, and 0.53 to 0.65 s against 0.54 to 0.62 s at 1,000 (four alternating runs each, on three shared cores).
