# What the ledger keeps of an evicted input

## Problem

An evicted capture leaves its period in the horizon, so its copy is refused. A `.hdr` input has no period, and left only its
modification time. A copy made with `cp` has a new one, and counted again without a report once the feed had 4,096 later inputs
(68 hours of one file per minute). An evicted capture whose change time moved, as by `chmod`, left its directory's watermark, and
`--follow` stated a false loss for it.

## Decision

`EvictedInputs` keeps a short record of each of the last 65,536 evicted entries: a mark of its file's inode, birth time, size and
modification time, and for `.hdr` inputs the record count and shortened digests of the first 4,096 headers. `ChainMatcher` gets them as
further candidates, so the rule for an evicted `.hdr` input is the one for any other, and no second matcher exists.

| Option | Verdict (all by calculation) |
|---|---|
| One 64-bit digest for each input: 8 bytes, 262,144 inputs in 2 MiB | Every new input would be held until it has 4,096 headers, because nothing earlier proves that it differs. That breaks the 300 ms of a slow pipe. |
| Add a digest of the first header | On real links, most inputs begin with the link of some evicted one, and are still held. |
| All 13 prefix digests of an entry, in 58 bytes | Half as many inputs |
| **32 bits of the first header, then 8 bits at each power of two** | Chosen: at most 37 bytes. A different input passes one more step in 1 of 256 cases, which is rare beside real repetitions where first headers are equal. |
| A Bloom filter of 2 MiB, which forgets nothing | It never counts twice, but refuses 0.03% of new files after 1 million, and 4% after 2 million. A follower loses a refused file, so ordinary use would decay. |
| Refuse a `.hdr` file from a directory that no entry names | It refuses a new directory per day, and misses a copy in the same directory. |

## The remaining limit is undecidable

A ledger of B bits has at most 2^B states, so among more than 2^B different sets of collected inputs, two have the same ledger. Take an input that is in one of them
only. Its fresh copy and a new file with these bytes give the collector the same bytes, file times and ledger, and need different counts. A filter only chooses which error
grows: the second history is every ordinary new file, and the first needs a copy of an input that 69,632 others have followed.
So such input is sent. From the first forgotten `.hdr` input on, the summary counts new `.hdr` input as `ambiguous_packets`, and `--overlap refuse` refuses it.

## Costs

- Up to 2.4 MiB of ledger in a feed of `.hdr` inputs, and 0.7 MiB in one of captures. The limit stays 8 MiB: the byte budgets of the entries and of the boundary keys each give up half of that size.
- An eviction rewrites one block of up to 4.7 KiB, and a new `.hdr` input scans all records once.
- Repeated `.hdr` content is refused against 17 times as many inputs. That affects links with so few packets per file that whole files repeat.
- An input of an earlier release that was never verified has no digests, and leaves only its time.
