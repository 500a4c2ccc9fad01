# Two commands omitted what the JSON states

- **Found by** an independent tester (a model): `answers/matrix_csv_omits_cut, answers/history_command_omits_bytes`.
- **Symptom:** a matrix's CSV hid missing feeds, sampling and its version. A history by bytes printed no bytes.
- **Cause:** both had fixed output.
- **Fix:** the matrix prints its cut and totals, to standard error with CSV. The history's columns follow its weight and sampling.
- **Test:** `test_matrix_command_states_its_cut`, `test_history_command_prints_the_bytes_of_its_samples`.
- **Cost:** none.
