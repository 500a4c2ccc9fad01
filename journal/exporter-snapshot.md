# One sample decoder with a snapshot

## Problem

In 0.3.0 each sFlow or IPFIX input had its own decoder, which looked up its exporters in the cursors of earlier inputs. A cursor
held at most 10 KiB: 512 sequences, 64 data sources, 8 gaps and 16 datagram hashes. A second copy in the spool served inputs that
began during an outage. Every field that a cursor lacked was a bug, and ten entries of the known issues were of that kind. The system tests
also showed the cost in precision: a dozen of them expected one unknown loss where the number of lost samples could be known.

## Design

One decoder consumes all inputs in feed order, and its whole state is one ledger value. Nothing is decoded before the ledger is loaded,
so the spool needs no exporter state.

### When to write the snapshot

| Option | Result |
|---|---|
| In every commit | Exact, but about 100 bytes per exporter, and more per data source, in every log record. 0.3.0 had already filled logs that way ([journal](bugs/bug-sample-cursors-fill-log.md)). Rejected. |
| At each close and configuration change; a resumed input decodes its whole prefix again (the design study) | A snapshot from the middle of an input would see that prefix twice. After a crash, the next input would state the committed records as `lost_packets`, because the stored sequence numbers are behind. Rejected on paper. |
| The snapshot names its last record, and says whether the feed may have later ones | Chosen. |

A snapshot that is marked as current obliges the next commit to replace it. A steady pipe therefore writes two: an outdated one
in its first commit, and a current one at its end. On a resume, the decoder is given every skipped record, finds the named one, and decodes
the rest again without output. The sender needs no resume logic for samples. If the record never appears, the sequence numbers are discarded
with one unknown loss.

That alone would have turned "kill a follower, delete its file" from an exact count (0.3.0) into an unknown loss. A file's
snapshot of at most 4 KiB is therefore in every commit, which is less than a cursor of 0.3.0 took.

### Backfill

The study kept "whichever state has the later sequence number" after an old file. That needs input boundaries, and forgets the first
old file before the second. Instead an exporter has runs (`ExporterRuns`): a datagram that is earlier in both time and sequence
suspends the current run, and a datagram resumes the run that it continues most closely. The rule is per datagram, so it cannot depend on
how a stream is divided. Templates and rates have the time of their last change, so that a backfill never gets a later rate.

My first version ignored steps back of under 100 ms, as 0.3.0 did between files. A system test with captures 80 ms apart then took the backfill for a
restart, and counted 93 of 167 samples. A run that begins by mistake costs nothing, because the next datagram resumes the other, so the tolerance went.

### Encoding

Each class lists its fields once (`visit_fields`), for a writer and a reader of varints. Protocol Buffers would have needed a message and two
conversions for each of 15 types. The cost is that any new field is a new version; a test has stored snapshots of version 1.

## What the tests found

`SampleStreamTest` divides random streams (loss, reordering, copies, relays, fragments, restarts, rate changes) into files, pipes and sockets, with
stops, crashes, overlaps and reruns. It ran 5,000 seeds per format and property; CI runs 150.

- A new process forgets the templates of a restarted IPFIX exporter, as 0.3.0 did. It took the rest of a fragmented message for a restart, and then, in about
  1 seed of 100, a late message. A restart must now be nearer to 0 than to the expected number. I considered forgetting at every restart, which would not depend on
  the division. Exporters that number their messages wrongly step back all the time, and would lose most records.
- Merging two relays discarded the records that waited for a rate, which made a socket fail (2 seeds of 5,000). They are merged now.
- The system tests found that a gap which a stopped follower had left open was stated as 10,000 instead of 10, if the next process decoded no sample and so had no rate. The snapshot has that rate now.
- They also found that resuming an old file closed a gap that its remainder would have filled.

The end of a command cannot be invisible. It must state an open gap, because no command may follow, and a loss cannot be retracted.
The property there is weaker: the same samples, and no less loss.

## Cost

`analyze` of 4.2 million samples of one agent took 0.43 s in three runs, and 0.54 to 0.58 s in 0.3.0, on a loaded machine. The
decoder no longer records a sequence range for each sample.
