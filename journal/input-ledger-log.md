# The input ledger in a feed's log

## Problem

Up to 0.3.0, each record's checkpoint listed the cursors of the last 16 inputs and linked to the record with the previous ones. The leader searched that chain by alias, once per file. The known issues showed three faults of this design:

- Retention deleted the cursors with the packets, so a collected file was later refused or counted again.
- A cold search read up to 7,000 records serially ([4 to 6 s](bugs/bug-cold-cursor-lookup.md)).
- Every tail repeats the checkpoint, which limited a cursor, and with it the exporter state, to 10 KiB.

The end of a piped capture had four special fields in etcd and three in the checkpoint.

## Decision

The leader keeps one opaque table per feed (`FeedLedger`), and one set of open streams. [docs/ingest.md](../docs/reference/ingest.md#the-input-ledger) has the rules.

| Question | Option | Result |
|---|---|---|
| Where the updates are | In the checkpoint | Rejected: each tail would carry a snapshot of up to 8 MiB. |
| | In `RecordMetadata`, as the design study proposed | Rejected on reading the code: a segment's last metadata is copied into its footer, the next segment's header, replica listings and the log's etcd value. Each copy would have to drop the field, and a missed one could exceed etcd's request limit. |
| | In `LogRecord`, beside the payload | Chosen. Only two codecs know it. A load reads the payloads of up to 65 records, which it does not need. |
| Updates during the load | Wait for the load | Rejected: a live collector updates its entry in every frame, so each failover would add up to 65 serial reads to its pause. |
| | Apply them first, and load from newest to oldest without overwriting | Chosen. A deletion stays as an empty value until the load ends. |
| When a snapshot is due | In the first record that begins at or after a multiple of 2^27 | Rejected: that record can have no valid packet, and is then below the floor that the multiple becomes. |
| | In a record with packets, unless the snapshot's record ends above the last multiple | Chosen. A record that overwrites every key of the snapshot is itself one. |
| An intent without a frame | Save the open set in etcd at once | Rejected: the set can reflect a close in an uncommitted record, which a takeover discards. The stream would then be neither open nor closed. |
| | Save it with the feed's end, once that end has committed | Chosen. A successor uses it if its log ends there, and the checkpoint's set if the log is longer. |
| A killed collector's delayed request | Order by start time only | It fenced a successor that started within one round trip. |
| | Also compare the newest session's number | Chosen. A live collector reads the clock again; a killed one cannot. |

## Costs

- A feed without ledger updates stores no ledger field. Its checkpoint has 2 more bytes, for the unobserved time. `bench smoke --seed 1 --rate 8M --duration 8s`, alternately on four cores of a loaded host, took 18.2, 18.6 and 18.6 CPU seconds with 0.3.0, and 18.4, 19.4 and 18.9 with all changes since.
- A frame that needs a snapshot waits for the load, also an HTTP batch. If every copy of a linked record is unreachable, the feed stalls at the next multiple of 2^27 packets. Continuing would let retention delete the only snapshot.
- A lost or expired link ends the load. Older links are ignored, because their values may be outdated.
- A session without a ledger, as of `bench`, still receives the table.

## Tests

`FeedLedgerTest.TableMatchesItsUpdatesAcrossTakeoversAndRetention` compares the table with a map over 50,000 steps of takeovers, partial loads and the most aggressive retention. `LedgerSessionTest` restarts all nodes under a 2 MiB snapshot.

## Unobserved time

Windows that 0.2.0 and 0.3.0 stored have no `unobserved_seconds`: a sealed window's answer must not change, and those releases did not measure it. Omitting the field whenever it is 0 would have been simpler, but then a reader could not tell "none" from "unknown".
Adding the third member to `PacketLoss` changed the cursors of 0.3.0, which stored that struct's bytes. The [legacy parser](legacy-cursor-import.md) therefore has its own frozen layouts.

## The repeat of an expired batch

Recognizing N expired batches needs N bits, so bounded storage cannot. 409 `overlap` claimed that the batch differs from a committed one. It is now 410 `expired`, with `next_sequence`. The Python client still raises `BatchRefusedError`, so existing senders keep working.

## What failed

Every unit test of unobserved time passed while no collector stated any: the resampler rebuilt each loss from its two counts. `test_restart_of_a_live_collector_is_unobserved_time_everywhere` found it.
