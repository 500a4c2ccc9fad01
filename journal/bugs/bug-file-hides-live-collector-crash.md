# A file between two collectors of an interface hid their gap

- Found by: an independent tester (a model).
- Symptom: An interface's collector was killed or fenced, a file was collected, and the collector started again. The
  feed had 2,100 of 3,100 packets and stated no loss.
- Cause: The checkpoint had only whether the last record was from a live input.
- Fix: It also has whether any earlier record was, and an interface's collector then states one unknown loss. A socket
  keeps the old rule, because a capture can close its gap, and its sequence numbers show whether it did.
- Test: `test_file_between_two_interface_collectors_hides_no_loss`
- Cost: One optional field in the checkpoint and in the session's response. The loss is also stated if the files
  between the two collectors cover the gap, because an interface's frames have no timestamps. Nothing is stated if no
  live collector follows.
