# An unlisted `F.gz` with other packets than `F` was stated as 1 µs

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000 of 3,000 packets were missing.
- **Cause:** The name was taken as proof of a copy.
- **Fix:** Such a file leaves a gap of its true length. The exception is the sequence of a compressor: `F.gz` is created beside `F` and closed, and then `F` is deleted.
- **Tests:** `test_unlisted_file_with_only_the_name_of_a_collected_capture_is_a_gap`.
- **Cost:** On a quiet link, a hook such as `gzip -k F; mv F ..; rm F.gz` states the pause before the next capture.
