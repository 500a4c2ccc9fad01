# Samples of a socket were stated as lost by the second capture after it

- Found by: an independent tester (a model)
- Symptom: 21 lost packets for 1 missing sample.
- Cause: The ends of data sources from before a socket were discarded only while it was the exporter's latest input.
- Fix: Any later socket outdates them. A missing datagram that no other source measures is then an unknown loss.
- Test: `test_socket_samples_of_a_quiet_source_are_no_loss` failed before.
- Cost: None.
