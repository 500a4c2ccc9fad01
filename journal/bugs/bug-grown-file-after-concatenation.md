# A grown file counted twice after a concatenation

- Found by: an independent tester (a model).
- Showed as: 8,000 of 6,000 packets.
- Cause: Resuming a cursor suppressed the refusal for every enclosing input.
- Fix: Only enclosing inputs that are older than the resumed cursor are exempt.
- Tests: tests/capture/input_resumer_test.cc: RandomCutsOfOneCaptureCountEachPacketAndDropOnce.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost.
