# IPFIX records count twice after the file with their rate is deleted

- Found by an independent tester (a model).
- Symptom: 1,100 of 1,000 records, or a refusal.
- Cause: Held records get the timestamp of the options datagram, so the file no longer matches its cursor.
- Fix: The cursor has the count and a keyed digest of the capture's records, and the decoder's backlog (`SampleResumer`). A file with those records resumes after them, and discards its own losses and held samples up to there. Templates and rates are not stored, so a last file without any rate is still refused, with the option that gives it.
- Test: `test_ipfix_counts_once_after_the_file_with_its_rate_is_deleted` in `tests/system/test_sample_resumption.py`, an expected failure before the fix.
- Cost: A cursor of samples grows by up to 1,114 bytes. One hash per record and one lookup per sample; speed was not measured.
