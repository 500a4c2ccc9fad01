# An IPFIX capture without samples caused a false loss

- Found by: an independent tester (a model). No release had it.
- Symptom: Its options records were `lost_packets` of the next command.
- Cause: They take sequence numbers, but an input without headers recorded no cursor. The same held for sFlow counters, for such datagrams at the end of a pipe or a grown file, and for samples that thinning removed.
- Fix: An input whose sequences have moved since the recorded cursor ends with the header that also carries a final loss.
- Test: `test_capture_of_only_options_between_two_commands_is_no_loss` and `test_counts_and_losses_match_the_model` failed before.
- Cost: Every record of the log has a header, so such an input adds one to `seen_packets`, skipped as `other`. A repeated command adds none.
