# Long output file names and two-dimensional addresses were refused

- **Found by** an independent tester (a model).
- **Symptom:** `export -o` with a 244-byte file name failed, and `make_headers` refused two arrays of the same
  two-dimensional shape. 0.2.0 accepted both. `export_file` and `write_file_atomically` failed from 246 bytes.
- **Cause:** the temporary name, which is the whole file name and a suffix, exceeded `NAME_MAX`. The check against
  broadcasting a column with a row refused every array with more than one dimension.
- **Fix:** temporary names use a truncated file name. `make_headers` refuses only a broadcast that is larger than
  every argument.
- **Test:** `test_export_accepts_long_file_names` and `test_make_headers_keeps_the_shape_of_two_dimensional_arrays`
  in tests/python_client/test_client_integrity.py.
- **Cost:** none.
