# Drained nodes blocked every backup after a restore

Found by an independent tester (a model).

- **Symptom.** Beside two drained nodes that were not restored, `backup` reported that they may have audit records.
- **Cause.** Only a running node recorded the end of its drain in etcd.
- **Fix.** `recover --restore` records it for the disks of `trafmat restore`, each of which has all audit records. After a plain rebuild, nothing proves that the drain had ended.
- **Test.** `test_drained_nodes_need_not_start_after_a_restore`.
- **Cost.** None.
