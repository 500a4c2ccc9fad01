# One read error destroys an intact spool file

**Found by** an independent tester (a model), in the fix of unreadable spool files. It was never released.

**Symptom.** After an `EIO` that had passed by the next run, 18,000 of 24,000 packets arrived, with a stated loss.

**Cause.** Every failed read made the file damaged, and a damaged file is truncated.

**Fix.** The first error [marks the file](bug-spool-read-error-mark.md) and ends the collector. Only an error on such a file is damage.
Release 0.4.0 retried for ever, which stopped the feed at one bad sector. The frames must be sent in order, so no design both continues and keeps the file's packets.

**Test.** `test_file_is_delivered_once_its_read_error_has_passed`. **Cost.** One more restart for a bad sector. An error that outlasts that restart still costs the file.
