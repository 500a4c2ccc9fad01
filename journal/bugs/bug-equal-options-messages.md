# An IPFIX options message was dropped as a copy of another exporter's

- Found by: an independent tester (a model).
- Symptom: Two exporters sent equal options messages on either side of a command boundary; 100 of 200 records had no rate.
- Cause: The stored hashes have no sender, and only options templates of the same message exempted it.
- Fix: The sender's stored or current options templates exempt it too, unless the sender has passed its sequence number.
- Test: `test_equal_options_messages_of_two_exporters_are_both_applied`
- Cost: None.
