# A partly lost segment could not be accepted or drained

Found by an independent tester (a model).

- **Symptom.** A record that was corrupt in every copy kept the cluster unhealthy. A drain waited for a segment whose end was lost.
- **Cause.** etcd recorded only where the longest copy ends, and repair copied only whole segments.
- **Fix.** `LossFinder` reads the segment, and etcd lists its lost ranges. A copy of all records before a lost end counts as complete, so repair and drains treat it like any other.
- **Still open.** A file cannot be written with a gap, so a segment with a lost record before intact ones gets no further copy, and a drain waits for it.
- **Test.** `test_accepted_loss_of_records_costs_no_others`, `test_drain_copies_the_remaining_records_of_an_accepted_loss`.
- **Cost.** An acceptance reads each such segment once.
