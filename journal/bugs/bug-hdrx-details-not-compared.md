# A `.hdrx` file was omitted if an earlier one had the same addresses

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000 of 5,000 packets of a tunnel were counted, without a loss.
- **Cause:** A record's key had only its addresses and status.
- **Fix:** The source digests its first 4,096 whole records. Entries, evicted inputs and the follower's fingerprint have those digests, and an entry whose digest differs is no candidate.
- **Tests:** `test_hdrx_files_that_differ_only_in_their_ports_count_once`.
- **Cost:** Up to 58 bytes for each entry. The entries of 0.4.0, and those of spooled chunks, have no digests, and are compared as before.
