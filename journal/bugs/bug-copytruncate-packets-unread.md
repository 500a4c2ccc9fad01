# A followed file was not read after `copytruncate`

- **Found by:** an independent tester (a model).
- **Symptom:** After logrotate's first rotation, all packets until the next start of tcpdump were a stated loss.
- **Cause:** The file then has a hole and the rest of a record instead of its header.
- **Fix:** If a followed file has no known format, `detect_headerless_pcap_parser()` skips the zeros, searches 256 KiB for records that continue for 256 KiB or to the file's end, and takes the one link type for which an IP header has the frame's length. The parser states an unknown loss, because logrotate can lose packets before it truncates. Only the file's bytes decide, so its copies, compressed copies and later followers find the same first record, and the ledger treats it like any capture.
- **Rejected:** The header of an earlier file. logrotate deletes the last one that has it, and every reader of a file would need it from the ledger.
- **Limits:** pcapng and `.hdr` stay a stated loss. A capture in the cut packet's payload still counts if it ends there with a whole record, since those bytes equal true records. A hole that ends within a record's seconds would give it an earlier time, so a first record that begins with a zero byte needs a successor in the same second. Nanoseconds are read as microseconds until one exceeds 1 ms.
- **Regression:** A tester showed that an upload of parallel ranges has such a hole for a moment. Its last range was sent, and the whole file then refused as partly overwritten: 7,690 of 30,000 packets counted. A new file with a hole now waits up to 20 s for its writer, and earlier records that fill a hole are no overwrite. A hole that lasts longer, or that a follower finds at its start, is still a false loss.
- **Two more regressions:** A chain of 16 records also matched a capture in the payload of the cut packet, and the last block of a pcapng file matched as a record of 1970. Chains are now longer than any packet, and begin after 2001.
- **Test:** `tests/system/collector_files/test_copytruncate.py`.
- **Cost:** A hole is skipped with `SEEK_DATA`, but a compressed copy's is decompressed. Microsecond records after a hole take the parser's general path. Files with a header are unaffected.
