# A file that was replaced after its directory was listed was omitted

- Found by: an independent tester (a model).
- Symptom: A ring wrapped while `collect DIRECTORY` waited for the cluster: 400 of 500 packets, exit code 0, no loss.
- Cause: The collector read whichever file had the listed name.
- Fix: The file must have the listed first timestamp or, without one, the listed first 4 KiB. Otherwise a compressed
  copy with that timestamp is read, or the command fails and names the file.
- Test: `test_file_that_is_replaced_before_its_turn_is_refused`
- Cost: The first packet of each file is read once more.
