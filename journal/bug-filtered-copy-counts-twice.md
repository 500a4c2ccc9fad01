# A filtered copy counted twice (partly fixed)

- Found by: an earlier run.
- Showed as: A filtered copy without the original's first and last packets was appended as a second tap.
- Cause: A cursor has digests only of the packets at the ends.
- Fix: A file that begins within an earlier capture of its directory is compared with that file. It is refused if that has all of its first 1,024 packets of the common period, and they are no burst of one link.
- Tests: tests/system/test_repeated_inputs.py: test_filtered_copy_beside_its_original_is_refused.
- Cost: The earlier file is read again, also for overlapping rotations of several interfaces.
- Open, not attempted: the original is gone or elsewhere, or the copy begins before it. Sampled packets in the cursor would find only wide filters, and refusing every overlap would refuse the second tap that 0.2.0 documents.
