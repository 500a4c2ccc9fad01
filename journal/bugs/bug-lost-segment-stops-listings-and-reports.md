# An accepted loss stopped listings and reports

Found by an independent tester (a model).

- **Symptom.** `GET /v1/windows` got 410 for all feeds, and the feed stayed pending in reports for ever.
- **Cause.** Both need the metadata of records, and neither consulted `lost_ranges` when its read failed.
- **Fix.** The listing repeats its lookup without the windows at a lost range. The interval cutter moves its cursor past the range, and states a lost period.
- **Test.** tests/system/recovery/test_lost_segments.py.
- **Cost.** Only failed reads take the new paths. The lost period also covers the intact packets of that interval.
