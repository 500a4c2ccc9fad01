# A capture's final drops were omitted or doubled

- Found by: an independent tester (a model).
- Showed as: 0 and 14 of 7 drops.
- Cause: The cursor counted only headers.
- Fix: The cursor has the losses that were stated before the first header and after the last. A resumed input states the remainder.
- Tests: tests/capture/input_resumer_test.cc: RandomCutsOfOneCaptureCountEachPacketAndDropOnce.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost.
