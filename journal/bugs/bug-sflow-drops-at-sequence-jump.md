# An increase of `drops` at a sequence jump was not stated

- Found by: the author of 85b6ac0, which caused it. No release had it.
- Symptom: Sequence numbers 1, 2, 20 with `drops` of 0, 0, 7 stated no loss.
- Cause: The sample was taken for the first one of a second sampler.
- Fix: Such a counter is provisional. If an earlier one gets none of the next 64 samples, or the input ends, both are one sampler, and the increase is lost. A gap's timeout was not used: on a socket it is 100 ms, and most samplers are slower.
- Test: `test_drops_at_an_unexplained_sequence_jump_are_lost` and `test_drops_at_a_sequence_jump_count_once_in_a_growing_file`. All 7 cases failed before.
- Cost: That loss is stated up to 64 samples late. A sampler that does not recur in time gives the same samples as a jump, so no rule is right for both. It now gives a false loss, which is a known issue. Speed was not measured.
- Why no fix exists: The sequence numbers and `drops` (1, 0), (100, 50), (101, 50) come both from one sampler that dropped 50 samples and from two samplers that dropped none in that time. An unknown loss would be false for the second as well, and none would hide the first.
