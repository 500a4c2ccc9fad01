# An emptied, cut or rolled-back audit file was not recognized

- **Found by** an independent tester (a model).
- **Symptom:** `/v1/audit` omitted records and named no node.
- **Cause:** nothing outside the file knew what it had held.
- **Fix:** [expected keys](../audit-expected-keys.md), beside the file and in etcd.
- **Test:** `test_record_without_any_copy_is_stated` and the case `emptied_file` in `test_audit_damaged_disk.py`.
- **Cost:** a second small synchronous write for each append, and up to 10 etcd writes per second on a node that gets records.
