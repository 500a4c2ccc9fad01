# A process from before a recovery replaced the new placement

- **Found by** an independent tester (a model).
- **Symptom:** a retired feed accepted batches again, and an added feed disappeared.
- **Cause:** the process took its cached placement for newer, and could write to the rebuilt etcd and call the new processes.
- **Fix:** its etcd requests fail, it exits, and the RPC handshake refuses its generation ([etcd-history.md](../etcd-history.md)).
- **Test:** `test_process_that_missed_a_recovery_exits_and_rejoins_after_a_restart` in `tests/system/test_etcd_loss.py`.
- **Cost:** the process must be restarted, which the packaged unit does.
