# A backup omitted an audit record after a change of zones

- **Symptom.** Seven nodes in two zones stored a record on nodes 0 to 2, all of one zone. After they stopped, a third zone appeared, and `GET /v1/backup/audit` returned 200 without the record.
- **Cause.** The export accepted any outage within one of today's failure domains, but a write quorum spans two of the domains at the time of its write.
- **Fix.** A placement that regroups joined nodes stores its version in etcd, in the same transaction. The publisher's node copies that version to a second key once every node has confirmed its
  copies for such a placement. The export accepts more than one unreachable node only while the two keys are equal.
- **Rejected.** A hash of the domains on each node misses a change that is undone while the node is down. State in memory would refuse backups after a restart during a zone's outage.
- **The listing** has no such hole: it names all unreachable nodes, and is documented as complete only with at most one.
- **Test:** `test_backup_refuses_to_omit_an_audit_record_from_before_a_change_of_zones`.
