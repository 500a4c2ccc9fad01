# 64 followers exhausted the inotify instances

- **Found by:** an independent tester (a model).
- **Symptom:** Each follower took two of a user's 128 instances.
- **Cause:** Writes had a queue of their own, so that they could not overflow that of the names.
- **Fix:** One queue, which a thread reads at most every 5 ms. An overflow is no loss if the directory's change time shows that no name has changed.
- **Tests:** `test_follower_uses_one_inotify_instance`, `test_writes_that_overflow_the_inotify_queue_are_no_loss`.
- **Cost:** A thread per follower. If a follower is suspended during 16,384 alternating writes to two files and a rotation, it states an unknown loss. Watching only closes would avoid that, but would state one for each empty lock file.
