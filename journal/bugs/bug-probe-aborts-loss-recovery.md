# A command closed an upload during TCP's loss recovery

- **Found by** an independent tester (a model), who tried [the previous fix](bug-probe-aborts-slow-body.md).
- **Symptom.** `set-labels` of 4.9 MB at 1 Mbit/s, behind a queue of 5 s, exited with 1 after 28 s.
- **Cause.** Progress was the cumulative acknowledgement, which stands still for a round trip after a loss.
- **Fix.** Selectively acknowledged segments count too. The upload takes 41 s.
- **Test.** `test_upload_continues_through_the_loss_recovery_of_a_long_queue`, outside CI because it takes that long.
- **Cost.** None: the same system call.
