# K14: captures that counted twice (partly fixed)

- Found by: an earlier run.
- Showed as: Listed as known limits.
- Cause: No cursor could be compared.
- Fix:
  - A merged copy is refused if it has two anchor packets of an earlier capture, at its start or its end.
  - An overlap beyond the last 1,024 captures is refused: see bug-follow-restart-after-retention.md.
  - Inputs of 0.1.0: see bug-changed-first-release-capture.md and bug-undecidable-inputs.md.
  - A buffered live pipe: see bug-buffered-pipe-counts-twice.md.
- Tests: tests/capture/input_resumer_test.cc: MergedCopyIsRefusedBeforeAKnownPacketIsSent; tests/system/test_rotated_files.py: test_directory_of_more_captures_than_are_compared_counts_once.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost.
