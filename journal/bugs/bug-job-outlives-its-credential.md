# A job outlived its credential

- **Found by** an independent tester (a model), by reading.
- **Symptom:** after a revocation, a new credential of the same name could poll the old one's job, also without its roles. That needs the job's random id.
- **Cause:** a job belonged to a name.
- **Fix:** it belongs to the token's hash.
- **Test:** `test_job_reports_progress_can_be_cancelled_and_survives_a_node` in `tests/system/queries/test_range_jobs.py`.
- **Cost:** none.
