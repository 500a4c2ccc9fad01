# The promise check ended with `Directory not empty`

- **Found by** a run of the promise check.
- **Symptom:** a traceback followed the report of a run that had violated `recovery`.
- **Cause:** after a timeout, the clients kept running. The collector of feed 3 still wrote its spool while Python deleted that temporary directory at its exit.
- **Fix:** every run closes its history, kills the collectors and waits for them, and then lets their threads delete the directories.
- **Test:** `test_timeout_stops_collectors_and_deletes_their_spools`, which fails without the fix.
- **Cost:** none; only the checker changed.
