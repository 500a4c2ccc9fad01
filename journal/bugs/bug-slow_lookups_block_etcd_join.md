# A new etcd member cannot join while each host name lookup takes 5 s

- **Found by:** an independent tester (a model).
- **Symptom:** with the primary name server down, every start exits with "no member that answers lists URL".
- **Cause:** `find_peer_to_join` queries the peers once with a timeout of 3 s, and the lookup cache ends with the process.
- **Change:** the error now gives each peer's failure, such as the lookup timeout. The timeout is unchanged: in the tester's
  run, plain etcd did not join within 45 s either.
- **Tests:** `EtcdStartupTest.FailedJoinReportsTheLookupTimeout`, and the expected failure
  `test_new_etcd_member_starts_despite_slow_lookups`, which covers `trafmat etcd` but not etcd itself.
- **Fixed later:** see [host-name-lookups.md](../host-name-lookups.md).
