# Python mishandled three ordinary arguments

- **Found by** an independent tester (a model).
- **Symptom:** a cluster.json with a byte order mark and `end=timedelta(0)` were refused; `make_headers` broadcast a
  column and a list to a matrix.
- **Cause:** none of the three was considered.
- **Fix:** the mark is skipped, a zero offset is `now`, and `make_headers` refuses a broadcast that is larger than every argument.
- **Test:** `test_make_headers_refuses_a_column_matrix` in tests/python_client/test_client_integrity.py.
- **Cost:** none. The follower's and the link's tests cover the other two.
