# With a closed standard descriptor, `export` wrote into its own files

- **Found by** an independent tester (a model).
- **Symptom:** with `2>&-`, the summary was appended to the exported file, and the exit code was 0.
- **Cause:** the file was opened as descriptor 2.
- **Fix:** every command first opens `/dev/null` on closed standard descriptors. Writing results to a closed output still fails.
- **Test:** `test_closed_standard_descriptors_put_no_output_into_files`.
- **Cost:** none.
