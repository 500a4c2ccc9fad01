# An acceptance never ended while a listed node was down

- **Found by** an independent tester (a model), by reading.
- **Symptom:** the log's head kept `acceptable_sequence_end`, so any later loss below it was accepted without an operator.
- **Cause:** the leader waited for an audit of every listed node.
- **Fix:** a removed or draining node that is down counts as empty. A segment on any other node that is down is omitted. For a node that is up but does not answer, the leader waits at most 30 s.
- **Test:** `AcceptedLossTest.AcceptanceEndsWithoutTheSegmentsOfANodeThatIsDown`.
- **Cost:** the command must be repeated if such a node returns with an empty disk afterwards. The status then asks for it.
