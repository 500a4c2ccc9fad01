# Files that are overwritten in place

## Problem

`rsync --inplace` writes a new capture over the old one of a ring without truncating it. Until it ends, the file is a new prefix and an old suffix, and one
record can have the new timestamp and the old addresses. The collector waited until such a file had been idle for 1 s (20 s with a known writer). After a longer stall or a broken
connection, it committed the spliced record, and then refused the finished file, whose chain differed. For `.hdr` files it was worse than the known issue said: the whole old suffix counted again.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | The retry of a broken upload can come at any time. |
| Ask whether a writer has the file open (`F_SETLEASE`, inotify) | An interrupted rsync has closed it. A lease also needs the file's owner, and blocks the next writer. |
| A digest of the last n bytes | With a small n, fixed-size packets of constant payload end every file of a `tcpdump -C` ring alike. With a large n, a stall within those bytes is missed. |
| Hold back each record until its successor is plausible | It changes the reader's fast path, and costs every damaged file one more packet. |
| **Check the file's end before any record is sent** | Chosen |

The check applies to an uncompressed file whose inode had other first records, by the ledger or by the follower's listings.

- A capture is read once more if it has its earlier size, or if that size is unknown. An old suffix is either misaligned, and then a corrupt or incomplete record, or aligned, and then ends with a time
  of the earlier capture. A ring that truncates its files rarely repeats a size, except with fixed-size packets; only then does it pay for the second read.
- A `.hdr` entry stores a digest of its shortest end with 8 different headers. The file is unfinished while it has these headers at that offset.

A command fails and names the cause. A follower treats the file like an incomplete compressed upload: later files wait for 20 s, and an abandoned one is a stated loss.
The idle timeouts remain, because they save repeated checks, and cover part of the following.

## What cannot be decided

In each case, a complete file can have exactly the bytes of the unfinished one, so both give the collector the same input and ledger.

| The upload stalls | The complete file with the same bytes |
|---|---|
| Within the last record of an aligned capture, after its timestamp | Its last packet has the addresses of the earlier file's last one, as in any long flow. |
| Within the digested end of a `.hdr` file, or over one whose last 256 headers have under 8 different ones | It ends with a few headers of the earlier file, as on a link with few hosts. |
| Over bytes that no collector has read or listed | A capture with a step of its clock, or a damaged one, which is reported. |

## Cost

A damaged or truncated capture that has exactly the size of its predecessor in that inode is refused whole, until `--overlap append` reads it.
