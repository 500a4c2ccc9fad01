# A changed capture of release 0.1.0 omitted packets

- Found by: an earlier run (K14).
- Showed as: A file that had lost 1,000 collected packets and gained 2,000 resumed after the old packet count.
- Cause: The decoder has changed since, so a wrong digest proved nothing, and the count was trusted.
- Fix: After a wrong digest, the file is decoded again with the rules of 0.1.0. It resumes if that digest matches, and is refused otherwise.
- Tests: tests/system/test_repeated_inputs.py: test_capture_of_release_0_1_0_resumes_only_if_unchanged; tests/capture/input_resumer_test.cc: ResumesVersion1CursorEvenIfSomePacketsAreNowDecodedDifferently.
- Cost: Such a file is read three times. Through a pipe it is refused.
