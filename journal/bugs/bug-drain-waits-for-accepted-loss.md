# A drain waited for a segment whose loss was accepted

Found by reading, by the author of the acceptance (a model).

- **Symptom.** A node that was listed for such a segment stayed `draining` until retention deleted the segment.
- **Cause.** The survey counted every listed node as storing the segment, and repair never completes a lost one.
- **Fix.** A lost segment of which no record remains keeps no node. With only that change, the test showed a second fault: after `remove-node`, the lost windows got 503 instead of 410, because the reader waited for the removed node. It now counts that node as one without a copy.
- **Not fixed.** A segment whose first records remain still keeps its nodes, because repair copies only whole segments.
- **Test.** `test_drain_does_not_wait_for_a_segment_whose_loss_is_accepted`.
- **Cost.** None in speed or format.
