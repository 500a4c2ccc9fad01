# Overlaps counted twice, depending on their timestamps

- Found by: an independent tester (a model).
- Showed as: 2,999, 2,006 and 4,000 of 2,000 packets.
- Cause: An equal first timestamp excluded an overlap, the first match of a short digest ended it, and timestamp 0 meant no timestamps.
- Fix: The run sizes place both ends of an earlier input exactly. A capture has no timestamps only if its first 65,536 are 0 (two, for a pipe or a growing file). With a version 2 cursor, several matches are refused.
- Tests: tests/capture/input_resumer_test.cc: RandomCutsOfOneCaptureCountEachPacketAndDropOnce, ResumesVersion2Cursors.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost.
