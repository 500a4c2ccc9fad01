# One future timestamp made later files look like excerpts

- Found by: an independent tester (a model).
- Showed as: 1,000 of 5,500 packets, and 4 unknown losses. A damaged file also counted twice after compression.
- Cause: The time between the first and last timestamp counted as covered. The alias of a failure had the name and inode.
- Fix: A cursor has up to four time ranges. A failure is identified by the first timestamp and the cause.
- Tests: tests/capture/input_resumer_test.cc: FilesAfterAClockErrorAreNew; tests/system/test_rotated_files.py: test_damaged_file_is_one_loss_after_renaming_and_compression.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost. A file that lies wholly within an earlier one after the clock was set back is still refused.
