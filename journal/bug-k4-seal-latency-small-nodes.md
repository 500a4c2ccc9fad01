# A level-27 window of distinct addresses takes over 5 s on nodes of 256 MiB

Known from an earlier run; an independent tester (a model) wrote the script. Still open.

- **Cause.** Its full exchange needs about 25 rounds, and each round read all spilled layers again. The time was quadratic in the links.
- **Change.** The first round names all rounds. A shard with spilled layers encodes as many as it can index in one pass, and
  writes their messages to spill files. If a write or read fails, it reads the layers as before.
- **Test.** `SpilledExchangeTest.ManyRoundsReadSpilledLayersOnlyAFewTimes`.
- **Result.** On four processors the script's window took 25.8 s before, and 5.9 s afterward (11.6 s while the machine's load
  average was 42). Without other load on the cluster, `metrics=all` of such a window took 3.3 s. One node of 192 MiB needs 17 to 27 s.
- **Failed attempt.** A fixed 16 rounds per pass left that one node over 30 s, and did not bound the index of the messages.
- **Cost.** A shard writes its totals to disk once. `EvaluationRound` has a new field.
