# Python took a truncated header for an empty export

- **Found by** an independent tester (a model).
- **Symptom:** `export_file` replaced a 4 MB file with 0 bytes and returned normally.
- **Cause:** `http.client` takes the end of the stream for the end of the header, and then of the body.
- **Fix:** a response needs `Content-Length` or chunked encoding; any other is retried.
- **Test:** `test_response_that_ends_at_any_offset_is_refused` in tests/python_client/test_client_integrity.py.
- **Cost:** a proxy that delimits bodies by closing the connection is refused.
