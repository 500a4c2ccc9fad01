# Stopping a drained node turned an accepted loss into 503

Found by an independent tester (a model).

- **Symptom.** Listings and lost windows got 503, and a new backup wrote no manifest, until `remove-node`.
- **Cause.** A drain does not wait for a wholly lost segment, which still lists the node. `CopyReader` needed an answer from every listed node that was not removed.
- **Fix.** It needs none from a draining node if the loss of the whole segment is accepted. Any other listed node that is down still gives 503, because it may hold records.
- **Test.** `test_stopped_drained_node_does_not_block_reads_of_a_lost_segment` in tests/system/recovery/test_lost_segments.py.
- **Cost.** None.
