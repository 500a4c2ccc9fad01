# A malformed entry of the file catalog aborted a node's start

- **Found by** the new `catalog_fuzzer`, which supplies a valid checksum. No release writes such an entry, and random damage fails the checksum.
- **Symptom:** `CHECK failed: (index) < (current_size_)` from protobuf, although the catalog is only a cache.
- **Cause:** `decode_entry` assumed that the five arrays of a part file's extents have equal lengths.
- **Fix:** a batch with such an entry is invalid, like one with a wrong checksum, so its files are read instead.
- **Test:** `FileCatalogTest.MalformedEntryWithAValidChecksumIsIgnored`.
- **Cost:** none.
