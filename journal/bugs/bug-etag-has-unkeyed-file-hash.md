# The admin ETag has an unkeyed hash of a label file

**Found by** an independent tester (a model), in the fix of repeated uploads. It was never released.

**Symptom and cause.** To tell two uploads with one Idempotency-Key apart, the ETag ended with the plain XXH3 of the file, which has real addresses. That confirms a guess of a small file.

**Fix.** It ends with the table's keyed digest. **Test.** `test_etag_of_an_upload_has_only_the_keyed_digest`. **Cost.** None.
