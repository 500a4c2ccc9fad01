# A change of the cluster was confirmed although no disk had saved it

Found by an independent tester (a model).

- **Symptom.** A rebuild of etcd undid a confirmed raise of the feature version. Drains, removals and changes of feeds took the same path.
- **Cause.** `commit_change` ignored the results of its requests to save the membership.
- **Fix.** It needs two disks, because a rebuild tolerates one missing disk, or one if no other node is up. Otherwise it returns 503, and a repetition confirms the change.
- **Test.** `test_change_is_confirmed_only_once_two_disks_have_it`.
- **Cost.** These changes get 503 while fewer than two of the nodes that are up can write.
