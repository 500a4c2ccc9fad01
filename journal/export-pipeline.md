# Streaming an export

A merged level-27 window has 126 million links, spread over all nodes and over dozens of layers on
each. An export must be sorted, identical each time, bounded in memory and at least 20 million links/s.

All runs used 6 nodes and 16 `backbone` feeds on one shared 32-core machine, with output to /dev/null.
Its load average was between 25 and 320, so CPU times are more reliable than wall times.

## Pages

A first pass counts the links, which Matrix Market needs in its header, and samples their keys. The
samples divide the key space into pages of 2^17 links, so a row of 50 million peers is just many pages.
Every page request names its cut and tiles, and a node's session is only a cache. That one choice lets
a stalled client's layers be released after a few seconds, and lets an export outlive a killed node.

## The GraphBLAS writer

| Option | Result |
|---|---|
| Link libgraphblas | An empty program starts in 19 ms instead of 4.6 ms and has 4.3 MiB resident instead of 1.0. The library is 179 MB, and serializes only a matrix that is wholly in memory. |
| Write the blob directly | Chosen. Tests load and validate every blob with the library. |

Compressed blocks need their sizes in the header, so a streamed blob is uncompressed.

## Speed

Level 25, 36 million links, three runs of the first version and then three of the second:

| Format | First version | Second version |
|---|---|---|
| `grb` | 2.3, 3.3, 6.2 s; 14.1 to 14.5 CPU s | 0.87, 0.89, 0.92 s; 4.4 to 4.7 CPU s |
| `csv` | 1.06, 1.07, 1.27 s; 4.4 to 4.8 CPU s | 1.15, 1.44, 1.60 s; 4.3 to 4.8 CPU s |

The blob stores four arrays one after the other, and its header needs the row count, so the first
version read the cluster five times: 38 s at level 27. The second keeps packed pages on the sending
node while memory is free. A spill file would remove that condition, but would use the disk space whose
shortage stops ingest; it was not built.

The second version also has two changes that were guesses from a profile: the 32-bit `sum_layers`
instead of the 64-bit streaming sum, and 24 pages in flight instead of 8. They were not measured
separately, and together they gained nothing for `csv`. They stay because the cache needs summed
layers, and a deeper pipeline should cover network latency, which loopback cannot show. The first
`csv` figure at level 27, 14 million links/s, was mostly the machine's load and not the code.

Second version at level 27, load average about 30:

| Format | Seconds | Million links/s | Node CPU s |
|---|---|---|---|
| `csv` | 3.09, 3.11, 3.18 | 41 | 15.5 |
| `mtx` | 2.98, 3.21, 3.26 | 39 | 17.5 |
| `links` | 2.45, 2.53, 2.54 | 50 | 13.7 |
| `grb` | 2.85, 3.87, 3.92 | 33 | 18.7 |
| `tar`, one feed | 1.29, 1.36, 1.39 | | 8.0, of which Zstandard is over a third |

A row of 53.7 million peers took 2.7, 3.9 and 5.9 s at a load average above 230. The sending node had a
512 MiB limit, and its resident size rose from 186 to 203 MiB.
