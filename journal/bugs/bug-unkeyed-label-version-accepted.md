# A label version without the key confirmed a guess of pseudonyms

- Found by: an independent tester (a model), by reading.
- Showed as: The digest that 0.4.0 computes selected a table that was stored at feature version 5.
- Cause: Every record accepted both digests.
- Fix: Only a record from before version 5 has an unkeyed version. The log's leader tells the uploader which kind it wrote.
- Tests: test_label_uploads.py: test_digest_without_the_key_selects_no_new_table.
- Cost: One field in a response.
