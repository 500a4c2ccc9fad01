# Impossible pcap records were accepted

- Found by: an independent tester (a model)
- Symptom: A preallocated or spliced capture lost packets with exit code 0.
- Cause: Only the captured length's limit was checked.
- Fix: A header of zeros is an error. So is an impossible length or fraction together with a jump of over a day;
  either alone occurs in intact files.
- Test: `StreamSourceTest.ImpossiblePcapRecordIsAnError`
- Cost: One comparison per record, not measured. For `--follow`, see bug-preallocated-files.md.
