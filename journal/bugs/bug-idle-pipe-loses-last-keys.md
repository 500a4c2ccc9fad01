# A pipe that was idle before it ended did not record its last keys

- **Cause.** An input's boundary keys are written when it closes, and ledger updates needed a frame. If the last frame had been sent, the keys were dropped, and a
  pipe that began within the same timestamp or overlapped was refused. Under load, that could happen to any pipe.
- **Rejected.** A carrier header makes `next_sequence` of every pipe depend on timing. Keys in every frame cost about 2,048 keys four times a second.
- **Fix.** The request that closes a stream has the pending updates. The leader serves them at once, stores them with the session in etcd, and commits them with
  the feed's next record, whoever writes it. They apply only if the request closes a stream, so a delayed repeat restores no older value, and after a takeover only if the last record has the same
  sequence and time.
- **Tests.** `tests/system/collector_streams/test_idle_pipes.py`, and `FeedStateTest.LedgerUpdatesOfAClose*`. The collector simulation uses the same code.
- **Cost.** Up to 1 MiB per feed in etcd until the next session. If etcd is rebuilt or a backup restored before the next record, the keys are lost as before, with the close.
