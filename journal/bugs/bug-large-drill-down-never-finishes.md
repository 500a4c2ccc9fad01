# A drill-down that needed over 60 s was restarted forever

Found by an independent tester (a model). On three nodes of 192 MiB, a drill-down of `0.0.0.0/0` in a level-27 scan had no answer after 269 s.

- **Cause.** It runs two full exchanges, whose time was [quadratic](bug-k4-seal-latency-small-nodes.md) on small nodes. They
  competed for memory, and each retry repeated both.
- **Fix.** They run one at a time, and the node caches each result for a retry.
- **Test.** `DrillDownTest.RetryContinuesAfterTheFinishedEvaluation`.
- **Result.** The script's drill-down takes 39 s. A single evaluation that needs over 60 s still gets only retryable errors.
- **Cost.** The two evaluations no longer overlap.
