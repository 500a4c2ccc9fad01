# A node that was paused during a restore could answer from its cache

- **Found by** reading.
- **Cause:** only etcd's next answer ends such a process. The credentials' lease of 10 s already refused requests with a token after a longer pause, but neither anonymous ones nor those after a shorter pause. Paused nodes could also renew each other's leases.
- **Fix:** after its poll of etcd was over 2 s late, a node answers each GET with 503 until etcd has answered, or for 4 s.
- **Not covered:** a node that reaches no etcd member cannot tell a restore from an outage. It answers anonymous loopback clients from its cache, and others until its lease ends. A suspended virtual machine whose clocks stand still sees no pause.
- **Test:** `tests/system/recovery/test_paused_during_restore.py`.
- **Cost:** one etcd read after a pause, or 4 s of refusals without etcd.
