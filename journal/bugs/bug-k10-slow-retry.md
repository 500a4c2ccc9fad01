# A client that retried slowly never got its answer

- **Found by** an earlier run, and reproduced by an independent tester (a model).
- **Symptom:** retries 7 s apart restarted a 22 s evaluation forever.
- **Cause:** an evaluation was cancelled 5 s after its 503.
- **Fix:** it continues until the 60 s deadline of its last request, and its result is cached.
- **Test:** `EvaluationOutlivesItsQueryForASlowRetry` in `tests/query/query_service_test.cc`.
- **Cost:** an abandoned evaluation can hold its slot for up to 60 s. One that needs more than 60 s still never ends.
