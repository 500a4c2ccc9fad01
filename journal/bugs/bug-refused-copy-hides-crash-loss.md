# A refused copy of a pipe removed the loss of its collector's crash

- Found by: an independent tester (a model).
- Symptom: An IPFIX pipe of two exporters began during an outage, and its collector crashed. The saved copy was
  refused after its first samples. The feed had 396 of 560 samples and stated no loss.
- Causes: Any cursor of a file, and the end of a refused pipe, counted as a complete copy. The copy was decoded with
  the stored templates and the pipe without them, so their samples differed.
- Fix: A copy keeps the run marker until it is complete, and then reports the capture's end. If the stored state
  changes the samples that the feed has from such a pipe, the copy is decoded without it.
- Tests: `test_crash_is_a_loss_until_a_failed_copy_is_completed`,
  `test_crash_without_a_spool_is_a_loss_until_a_failed_copy_is_completed`,
  `test_copy_of_a_pipe_that_crashed_during_an_outage_resumes`
- Cost: One etcd write per complete copy. Records that the pipe could not decode are stated as lost.
- Two cases of a copy that is collected without the spool have [a later fix](bug-interrupted-copy-hides-crash-loss.md).
- Open: Only a command's first input is decoded without the stored state. A later one inherits the decoder of its
  predecessor, and is refused. A new decoder would discard the open gaps and held records of that predecessor,
  whereas the refusal loses nothing, so no fix was written. `test_copy_of_a_buffered_pipe_is_accepted_as_a_second_input`
  is an expected failure.
