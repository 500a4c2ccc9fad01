# `recover --force-takeover` failed during a short outage of etcd

Found by a developer (a model).

- **Symptom.** The command exited with etcd's error if one request after the first had no answer.
- **Cause.** Only the first request was retried.
- **Fix.** Each step retries for 60 s. The writes are conditional on the head's revision, so a repetition is safe, and one without an answer is treated as possibly applied. A failed read restarts the waits for the leader, which needs etcd too; otherwise the command would report a log as not waiting.
- **Test.** `test_command_outlasts_an_outage_of_etcd`.
- **Cost.** If etcd fails for good during the command, the error comes later.
