# A stored IPFIX template outlived its replacement

- Found by: an independent tester (a model)
- Symptom: 30 valid packets for 20 records; 10 were an interface name read as an IP header. No release had it.
- Cause: A template takes no sequence number, and only a changed sequence made an input without samples record a cursor.
- Fix: A cursor is also outdated if an exporter's templates or rates, or the unstated loss, differ from the recorded ones.
- Test: `test_template_without_a_later_record_replaces_the_stored_one` failed before. The stream model now changes templates.
- Cost: One skipped header for such an input.
