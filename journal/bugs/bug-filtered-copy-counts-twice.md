# A filtered copy counted twice (partly fixed)

- Found by: an earlier run.
- Showed as: A filtered copy without the original's first and last packets was appended as a second tap.
- Cause: A cursor has digests only of the packets at the ends.
- Fix: A file that begins within an earlier capture of its directory is compared with that file. It is refused if that has all of its first 1,024 packets of the common period, and they are no burst of one link.
- Tests: tests/system/test_repeated_inputs.py: test_filtered_copy_beside_its_original_is_refused.
- Cost: The earlier file is read again, also for overlapping rotations of several interfaces.
- Second fix: A file that begins before a capture of its directory is compared when it enters that period, beyond the reorder margin. It is refused if the capture has all compared packets, at least 16, with exactly their timestamps. They must have 8 links or intervals, and under half may match 1 microsecond later, which excludes periodic traffic and dense floods. `test_filtered_copy_that_begins_before_its_original_is_refused` failed before. 240 random rotations of two interfaces gave the same results with and without it. If the first read of the common period has under 16 packets, those are sent before the refusal.
- Failed attempt for an original that is gone: The cursor has digests of two single last packets. Refusing an input with either of them, instead of both, passed `test_filtered_copy_counts_once`, but refused another interface's file with one equal packet (`test_capture_of_another_interface_in_the_same_period_is_accepted_whole[one_equal_packet]`). It was discarded.
- Open: Without the original, the input does not determine the answer. All other digests cover consecutive packets, including some that the filter has removed, so none can be computed from the copy. The inputs of those two tests agree in every value that can be compared with the cursor, and the right counts are 50 and 95. Refusing both would refuse rotated files of two interfaces.
- Open: With the original, an interface that has a part of another one's packets gives the same two files as a filter, and is refused (`test_rotated_file_with_packets_of_both_interfaces_is_accepted`).
