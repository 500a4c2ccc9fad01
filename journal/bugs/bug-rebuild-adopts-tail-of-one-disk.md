# A rebuild of etcd committed a record that only one disk had

- **Found by** an independent tester (a model).
- **Symptom:** after the loss of that disk, acknowledged windows got 500 for good, although two disks had them.
- **Cause:** recovery closed each segment at its longest copy, and no takeover copied that end.
- **Fix:** recovery leaves such segments open, for every log, and the first takeover copies or drops the end. See [the decision](../unreplicated-tail.md).
- **Test:** `test_record_on_one_disk_is_committed_only_once_it_is_copied` in `tests/system/recovery/test_recover.py`; `UnreplicatedTailTest`.
- **Cost:** such a log waits after the rebuild until that disk's node has started, with its disk or an empty one. No format changes.
