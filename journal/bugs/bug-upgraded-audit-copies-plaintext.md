# Repair copied the plaintext audit records of 0.1.0

- **Found by** an independent tester (a model).
- **Symptom:** A real address reached a new disk.
- **Cause:** Only new records were encrypted.
- **Fix:** The conversion to format 2 encrypts them. Its nonce is an HMAC of the record, so that all copies stay equal.
- **Test:** `test_plaintext_records_of_an_earlier_release_are_encrypted`.
- **Cost:** None.
