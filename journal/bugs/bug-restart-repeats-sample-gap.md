# A restart stated a gap twice, or a late datagram as lost

- Found by: an independent tester (a model)
- Symptom: `lost_packets` 20 instead of 10, and 10 instead of 0.
- Cause: SIGTERM closed the open gaps of a file that the next run reads again.
- Fix: A stopped file leaves them open. What a finished run stated at a capture's end is subtracted when a later run
  continues with the next file.
- Test: `IpfixTest.RotatedCaptureContinuesThePreviousOne`, `test_gap_is_stated_once_if_the_next_file_comes_later`
- Cost: A gap within a stopped file's last 64 datagrams is stated by the next run.
