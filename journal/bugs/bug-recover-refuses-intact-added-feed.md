# `recover` refuses intact disks once an added feed has packets

- **Found by** an independent tester (a model).
- **Symptom:** it reported missing publisher records, and required `--accept-data-loss`.
- **Cause:** the new check of those records read a record's payload, which lists only the retired feeds.
- **Fix:** it reads the record's checkpoint if there is one, as the publisher does.
- **Test:** `test_recover_accepts_intact_records_of_an_added_feed`, which fails without the fix.
- **Cost:** none.
