# An audit list looked complete although a disk had lost a record

- **Found by** an independent tester (a model).
- **Symptom:** with one node down and one old disk, `unreachable_nodes` had one entry and the record was missing.
- **Cause:** only an empty disk got `audit.incomplete`.
- **Fix:** so does a disk that predates the node's last process, and one whose audit file has a damaged line, or shrinks while the node runs. A snapshot of the last process, and a file that is deleted or cut at a line while the node is stopped, are still not recognized.
- **Test:** `tests/system/security/test_audit_damaged_disk.py`.
- **Cost:** a damaged line stays in the file, so after each start the node counts as incomplete until all nodes have been up together.
