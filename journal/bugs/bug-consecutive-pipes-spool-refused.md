# A command with several pipes refused its own spool directory

- Found by: an independent tester (a model). 0.2.0 has it too.
- Symptom: `collect --spool-dir` exited between two pipes with "another collector uses the spool directory".
- Cause: the tasks of a destroyed writer hold the spool's lock until their calls have ended, and the next writer did not wait.
- Fix: once a command has opened its spool, its later writers wait up to 20 s for the lock. The first writer is still refused at once.
- Test: `test_consecutive_pipes_share_a_spool_directory`.
- Cost: if another process takes the lock between two writers, the refusal takes 20 s.
