# Spooled records were stored with the `--detail` of the command that delivered them

- **Found by:** an independent tester (a model).
- **Symptom:** A collector with `--detail bytes` stored ports.
- **Cause:** A chunk did not have the detail level.
- **Fix:** It has, and the sink applies it to that chunk's records.
- **Tests:** `test_spooled_records_keep_their_detail_level`.
- **Cost:** One field. Deliver the chunks of 0.4.0 with the `--detail` that they were read with.
