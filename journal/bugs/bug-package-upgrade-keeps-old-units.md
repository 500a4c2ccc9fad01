# A package upgrade leaves systemd with the old units

- **Found by** an independent tester (a model).
- **Symptom:** by reading, a restart after the upgrade would run plain `etcd`, and a node that cannot write `node.toml.cluster-id`.
- **Cause:** `postinst` did not reload systemd.
- **Fix:** it does if systemd is running.
- **Test:** none: it needs a running systemd, which was not available. ShellCheck passes.
- **Cost:** none.
