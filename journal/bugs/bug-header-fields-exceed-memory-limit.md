# Empty header fields exceeded memory_limit

- **Found by** an independent tester (a model).
- **Symptom:** 500 requests of 15,000 empty fields took a 256 MiB node to 546 MiB.
- **Cause:** A parsed field costs about 70 bytes, and their number had no limit. Neither had that of parameters, and Beast limits the start line and the fields separately.
- **Fix:** At most 128 fields and 64 parameters, and 64 KiB for line and fields together.
- **Test:** `test_fields_and_parameters_are_bounded`.
- **Cost:** Such requests get 413 or 400.
