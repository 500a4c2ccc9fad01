# A feed stored no IPFIX templates or rates

- Found by: an earlier run, as a known issue
- Symptom: After their file was deleted, a new command stated records as lost, or refused a file.
- Cause: Only the process had them.
- Fix: The cursor has the templates and rates of the newest domains, up to 2,560 bytes. The first file of a command is decoded again once the session has provided them. They apply only if the sequence continues, or skips forward within 15 minutes: otherwise the exporter may have changed them.
- Test: `test_ipfix_records_count_after_the_file_with_their_state_is_deleted` failed before. `test_stored_rate_does_not_apply_after_a_discontinuity` checks the limit.
- Cost: A cursor may have 10,240 bytes instead of 2,048, and each log record repeats up to 16 cursors. A first file without a rate is refused only after its session has fenced the feed's collector. Speed was not measured.
- Second fix: Up to 32 KiB of templates and rates are [compressed](bug-sflow-ports-not-stored.md). `test_templates_of_256_ipfix_domains_are_stored` failed before.
- Open: A pipe or a socket that begins during an outage is decoded before its session exists, since it must not wait for the cluster, and cannot be read again. Using the stored state needs a buffer of undecoded datagrams, which the spool must not hold because they have real addresses. Their records are stated as lost or refused, never miscounted.
