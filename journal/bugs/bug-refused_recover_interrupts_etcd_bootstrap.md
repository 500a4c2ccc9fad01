# A refused `recover --data-dir` could leave an etcd that never serves

- **Found by:** one failure of `test_recover_detects_lost_records_of_an_added_feed` under load.
- **Symptom:** after a refusal, the repetition with `--accept-data-loss` timed out in the TLS handshake with etcd.
- **Probable cause:** the refusal ended etcd during its bootstrap. The log of that etcd was not kept, but an etcd that is killed
  just after it creates `member/wal` did not serve after its restart in 3 of 3 runs.
- **Fix:** `recover` waits until etcd answers before it scans the disks. A signal at that moment can still have this effect;
  removing `etcd-*` again corrects it.
- **Test:** `test_refused_recovery_does_not_interrupt_the_bootstrap_of_etcd`.
- **Cost:** the scan no longer overlaps the start of etcd.
