# The loss of a preallocated file was not stated

- **Found by:** an independent tester (a model).
- **Symptom:** A file that was filled and deleted between two listings left no loss.
- **Cause:** The watcher took the listing of its zeros for a listing of its content.
- **Fix:** A file of only zeros is not listed for the watcher, which forgets the writes that allocated it.
- **Tests:** `test_deleted_preallocated_file_is_a_loss_if_it_was_written`.
- **Cost:** None. Writes through `mmap` have no inotify event, so they are still missed.
