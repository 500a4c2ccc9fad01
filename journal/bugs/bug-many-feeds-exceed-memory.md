# The rollups' leader exceeded its memory with 1,024 feeds

- **Found by** an independent tester (a model).
- **Symptom:** 233 of 192 MiB after 100 s, with no query.
- **Cause:** it held several untruncated copies of 16 rankings for each feed, and reserved none.
- **Fix:** a scan is summed and truncated one feed at a time, and a parent 64 feeds at a time. The long-run sums shrink above 64 feeds, vectors drop their spare capacity, and all of it is charged to the budget. The script's peaks are 166, 159 and 164 MiB. Hours and days were not run with 1,024 feeds.
- **Test:** `AddressWatchTest.ManyFeedsShareItsMemory` covers the long-run sums; the rest has only the script, which takes 3 minutes.
- **Cost:** a merge reads each child's head once more for every 64 feeds. Above 64 feeds, a feed's long-run addresses are chosen from fewer candidates, so bounds can be wider.
