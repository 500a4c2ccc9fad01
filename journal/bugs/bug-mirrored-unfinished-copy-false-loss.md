# A mirror's unfinished copy was a false loss once its original was deleted

- **Found by** an independent tester (a model).
- **Symptom:** `rsync --delete` removed the original before it replaced the unfinished compressed file. The feed had every packet, and one unknown loss.
- **Cause:** the copy had an old modification time, so it counted as damaged at once.
- **Fix:** a copy that was renamed or given its time is awaited for 20 s after the deletion of its collected original. Later files wait too, so a real loss keeps its position.
- **Test:** `test_unfinished_copy_that_a_mirror_replaces_is_no_loss`.
- **Cost:** up to 20 s of delay. After that, a slow mirror cannot be told from one that has failed, and the loss is stated.
