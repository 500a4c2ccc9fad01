# Rotated files lost their first packets

- Found by: an independent tester (a model).
- Showed as: 24 of 20,060 packets were reported as resumed, with exit code 0.
- Cause: A two-packet digest within one timestamp counted as proof of an overlap.
- Fix: Cursor version 3 records the sizes of the first and last run of equal timestamps, the largest backward step, up to four time ranges and three anchor packets. A match that a neighboring file could also produce counts only if 32 varied packets match once, or if it ends where another known input begins. A capture of one link and one timestamp is a predecessor while its file lies beside the input. An overlap of one burst within one timestamp has the same addresses and timestamps as a rotation, so it is appended.
- Tests: tests/system/test_rotated_files.py: test_random_rotations_are_accepted_whole_and_once; tests/capture/input_resumer_test.cc: RandomCutsOfOneCaptureCountEachPacketAndDropOnce, which found two flaws in the first version of the fix.
- Cost: A cursor grows from 64 to at most 283 bytes, and each log record has up to 16. Each read takes two more HMACs and a pass over the timestamps. On a shared machine, three runs over a pcap file of 20 million packets took 0.41 to 0.53 s, and 0.39 to 0.42 s with 0.2.0.
