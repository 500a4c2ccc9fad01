# The ends of address ranges were stored as labels

- **Found by** an independent tester (a model).
- **Symptom:** a range file whose first row lacked its label was accepted, and the real addresses were in the label log in clear text.
- **Cause:** the first row decided that the file had two columns.
- **Fix:** every row is refused whose label is an address that follows a single address.
- **Test:** `BadRowIsRefusedWithItsLineAndWithoutItsAddress` in `tests/unit/query/label_table_test.cc`.
- **Cost:** such a row needs `/32` if the address is meant as its label.
