# A second fault or a slow lookup hid the gap before a pipe or socket of samples

- **Found by:** reading the previous fix for such gaps.
- **Symptom:** samples were missing before the input. The feed stated no loss if the lookup of its cursors took over 3 s, or if the collector was killed between the acknowledgement of the samples and that of the loss.
- **Cause:** a lookup that timed out returned the same result as an empty feed. The loss was a frame of its own after the samples.
- **Fix:** a lookup that times out continues, and the input counts as one that began during an outage. The first frame of such an input waits for the lookup and carries the loss, so both commit together, whichever run sends it.
- **Tests:** `test_lookup_timeout_hides_no_gap` and `test_second_fault_hides_no_gap_before_a_pipe_within_an_outage` in `tests/system/test_interrupted_lookups.py`.
- **Cost:** that frame waits for one lookup. If the leader answers everything but the lookup for 20 s, the frame states an unknown loss, which may be false. No format changes.
