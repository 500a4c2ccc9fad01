# No warning of an etcd member's expiring certificate

- **Found by** an independent tester (a model).
- **Symptom:** `warnings` was empty with 5 days left.
- **Cause:** A node read only its own files.
- **Fix:** `EtcdMonitor` reads the certificate that each member presents. It has a warning, a metric and an alert.
- **Test:** `test_expiring_certificate_of_an_etcd_member_is_reported`.
- **Cost:** One TLS handshake per member and status request.
