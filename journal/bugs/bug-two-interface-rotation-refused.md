# Rotated files of two interfaces were refused as excerpts

- Found by: an independent tester (a model).
- Showed as: 50,449 of 60,000 packets and 57 unknown losses from `dumpcap -i A -i B -b filesize:100`.
- Cause: dumpcap writes each interface's buffer as a block, so a file can lie within the period of another. A cursor cannot tell that from an excerpt.
- Fix: `ExcerptDetector` reads the earlier file from the same directory, verifies it against its cursor, and looks for the input's first 1,024 packets in it. A first attempt compared only at the input's end, so the newest followed file waited for a rotation (59,963 packets); it is now also compared when its present end is reached.
- Tests: tests/system/test_rotated_files.py: test_file_within_the_period_of_its_neighbor_is_refused_only_as_an_excerpt, test_newest_file_within_the_period_of_its_neighbor_is_sent_without_a_rotation.
- Cost: The earlier file is read again in these cases. If it has been deleted, the input is still refused. Accepted files warn of a shared period.
