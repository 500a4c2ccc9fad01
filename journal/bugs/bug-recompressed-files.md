# A file that was compressed and decompressed was a false loss

- Found by: an independent tester (a model).
- Symptom: With `gzip FILE && gunzip FILE.gz` beside a follower, 2 to 12 of 150 files were losses, though all counted.
- Cause: The new file counted as a copy only if its serial was of the current listing. It could have inherited the
  compressed file's serial, or have appeared in an earlier, incomplete listing.
- Fix: A copy is new if it was first listed after the last listing of the removed file.
- Test: `test_file_that_is_compressed_and_decompressed_is_no_loss`
- Cost: None.
