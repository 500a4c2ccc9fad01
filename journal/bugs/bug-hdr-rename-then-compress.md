# A renamed and compressed .hdr file counted twice

- Found by: an independent tester (a model).
- Showed as: 2,000 of 1,000 packets.
- Cause: The new path was never recorded.
- Fix: A file without timestamps also has its directory's alias. A compressed one is compared with that directory's uncompressed inputs, except those that end with one link, which other files match by chance.
- Tests: tests/system/test_rotated_files.py: test_renamed_and_compressed_hdr_file_counts_once.
- Cost: See bug-rotation-omits-packets.md for the cursor and its cost.
