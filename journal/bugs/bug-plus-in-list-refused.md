# A list with an encoded space was refused

- **Found by** an independent tester (a model).
- **Symptom:** `feeds=0,+1` got 400.
- **Cause:** the server does not decode `+`, so that a UTC offset needs no escaping.
- **Fix:** a `+` next to a comma counts as a space.
- **Test:** the id list case in `tests/common/text_test.cc`.
- **Cost:** none.
