# An exporter's options were discarded as another's duplicate

- Found by: an independent tester (a model)
- Symptom: The second of two equally configured exporters counted as unsampled.
- Cause: Only the templates of a duplicate were read.
- Fix: Another sender's equal message is a duplicate only if it has packet records.
- Test: `IpfixTest.EqualOptionsOfTwoExportersApplyToBoth`
- Cost: None known.
