# A restore selects an old manifest, a zone outage blocks backups, and lost parts pass `--verify`

- **Found by** an independent tester (a model), the third as a lead. Each has a test in `test_backup.py` that fails without its fix.
- **Order:** manifests were sorted by the node's wall time. After one backup with the clock a day ahead, that one was the incremental base and the one that `restore` selected.
  Each run now takes the highest number of the directory plus one, under the directory's lock.
- **Zones:** the audit export refused any two unreachable nodes. Each write quorum of an audit record spans two failure domains, so it now refuses unreachable nodes of two domains.
  It still refuses an unreachable node together with a replaced or unreadable disk, even in one zone.
  **Limit, not tested:** the argument uses today's domains. If zones are added or renamed while all holders of a record are down, a backup can omit that record.
- **Lost parts:** only the run that copied such a record warned, with a count. Each file of a manifest now lists its incomplete sequence ranges, so later runs and `--verify` name them and fail, and `restore` warns.
  `--prune` then deletes nothing, because an earlier manifest may name a file that has the parts.
