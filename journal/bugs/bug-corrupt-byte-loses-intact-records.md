# One corrupt byte took intact records with it

Found by an independent tester (a model).

- **Symptom.** Three reports (`restart_hides_records_after_corrupt_one`, `corrupt_file_header_loses_segment`, `corrupt_record_header_fails_later_records`): one byte failed up to a whole segment, or blocked the feed.
- **Cause.** Loading ended a log's copy at its first invalid record or at an invalid file header. Reads could not pass an invalid record header. A takeover did not trust the end of any corrupt copy. The read-ahead of window boundaries returned the error of a later record.
- **Fix.** Loading and reads search for the next valid record, as loading already did in part files; a read fails only if the gap can hold a match. The salt comes from the records. A copy states whether its end is known, and a takeover then counts it, and continues if a write quorum has the segment although a record is corrupt everywhere. A copy whose first record is corrupt reports its extent in a new field, because a 0.4.0 leader and `recover` would take the later begin for a segment without committed records.
- **Test.** `CorruptByteTest` (every field of open and closed segments and part files, with the index from before and after a restart), `tests/system/storage/test_corrupt_byte.py`.
- **Cost.** Such a takeover waits 3 s for intact copies first. If the *last* record of the only copy of an open segment is corrupt, the log still waits for a forced takeover, which discards only that record. Two RPC fields, which 0.4.0 ignores.
