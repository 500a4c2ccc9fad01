# `init` replaced backed-up tokens

- **Found by** an independent tester (a model).
- **Symptom:** The restored cluster answered every token with 401.
- **Cause:** A missing node directory was taken for a failed first run, and all tokens were generated again.
- **Fix:** The initial table is built from the existing token files, and only missing ones are generated.
- **Test:** `test_run_on_a_backup_of_the_secrets_keeps_the_tokens`.
- **Cost:** None.
