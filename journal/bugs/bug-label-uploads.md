# Label uploads filled the log, timed out or were misreported

- **Found by** an independent tester (a model): `clients/set_labels_retries_fill_log, set_labels_times_out_on_slow_link, label_upload_repeat_ignores_body`.
- **Symptom:** 600 MiB of log for one table, beside other admin changes; no upload over 3 s; 200 for a file that was not applied.
- **Cause:** each attempt built and appended the table before its ETag was compared, without a deadline. One deadline covered the whole body. A repeated request's body was not compared.
- **Fix:** the log's checkpoint lists the last 64 versions, and a node remembers its last upload, so a repeat stores nothing and is quick. The command obeys `--timeout`, the send timeout limits stalls, and another file under used headers gets 409.
- **Test:** `tests/system/queries/test_label_uploads.py`.
- **Cost:** the checkpoint is written from feature version 5.
