# A pipe of samples was decoded without the feed's exporter state

- Found by: an independent tester (a model).
- Symptom: A collected IPFIX file that was piped again stated 10 false losses. An sFlow file that began with a
  duplicate datagram was refused when piped again, or counted that datagram twice.
- Cause: The first read precedes the session, and only a file was read again with the stored state.
- Fix: `StreamRewinder` buffers the first read of a stream, which is then repeated like that of a file.
- Test: `test_repeated_ipfix_pipe_states_no_loss`, `test_sflow_pipe_that_begins_with_a_duplicate_counts_once`
- Cost: Up to 64 MiB of memory. Beyond that, the state is not used.
