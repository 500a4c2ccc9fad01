# The advice for a padded `.hdr` file counted it twice

- **Found by:** an independent tester (a model).
- **Symptom:** Piping the file, as the error advised, repeated its acknowledged records.
- **Cause:** A `.hdr` pipe is always appended.
- **Fix:** The message advises piping only the zeros.
- **Tests:** `test_only_the_padding_of_a_hdr_file_is_refused`.
- **Cost:** None.
