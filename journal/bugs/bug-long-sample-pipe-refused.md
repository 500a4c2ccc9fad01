# The piped copy of a long sample pipe is refused

- Found by: an independent tester (a model).
- Symptom: A longer copy of a 90 MB sFlow pipe is refused as "too long to be read again", if the first pipe began
  during an outage, or if the copy has another snap length. The message advises saving it to a file.
- Cause: Since the fix of `bug-repeated-ipfix-pipe-refused.md`, `select_exporter_state` and `skip_committed_records`
  can rewind the input after a comparison. Only 64 MiB of a pipe are buffered.
- Fix: `skip_committed_records` compares the headers in the same pass as the records, and resumes after them if the
  pipe cannot be read again. `select_exporter_state` stops reading when the buffer is full, and then uses no stored state.
- Tests: `test_converted_copy_of_a_long_sample_pipe_is_accepted` and
  `test_copy_of_a_long_sample_pipe_that_began_during_an_outage_is_accepted` failed before.
- Cost: Up to 4 million headers are held during the comparison. Speed was not measured.
