# After an upgrade from 0.1.0, a concatenation counted a deleted file twice

- **Found by:** an independent tester (a model).
- **Symptom:** A file that directly followed the last collected one, and contained a deleted file with later packets, was sent whole.
- **Cause:** 0.1.0 stored only a hash of each file's first timestamp, and only the time before the new file was searched for one.
- **Fix:** Admission tests the time of each record from before the upgrade. From the first match on, the records are ambiguous.
- **Test:** `test_file_that_contains_a_deleted_later_capture_is_refused`.
- **Cost:** One hash for each such record. With nanosecond timestamps it is 1,000, so only the first 134,000 records are tested.
