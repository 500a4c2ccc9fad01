# The piped copy of a long sample pipe is refused (open)

- Found by: an independent tester (a model).
- Symptom: A longer copy of a 90 MB sFlow pipe is refused as "too long to be read again", if the first pipe began
  during an outage, or if the copy has another snap length. The message advises saving it to a file.
- Cause: Since the fix of `bug-repeated-ipfix-pipe-refused.md`, `select_exporter_state` and `skip_committed_records`
  can rewind the input after a comparison. Only 64 MiB of a pipe are buffered.
- Not fixed: Continuing without the second comparison could count samples twice. No other fix was attempted.
- Expected failure, for the snap length: `test_converted_copy_of_a_long_sample_pipe_is_accepted`
