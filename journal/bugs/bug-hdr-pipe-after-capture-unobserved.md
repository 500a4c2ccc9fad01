# The whole run of the first `.hdr` pipe after a capture was unobserved time

- **Found by:** an independent tester (a model). It is a regression of 958b873f.
- **Symptom:** After a pcap pipe and a stopped `.hdr` pipe, the next pipe stated 7.8 s for a gap of under 1.2 s. If that one was a `.hdr` pipe that ended normally, a later pcap pipe stated the same time again.
- **Cause:** `measure_uncovered_time()` ignored the stopped pipe's period, and did not know that the `.hdr` pipe after an interrupted pipe states its gap.
- **Fix:** That period is covered time, and the measure begins no earlier than such a successor.
- **Test:** `test_period_of_a_stopped_hdr_pipe_is_observed`.
- **Limits:** The period of a `.hdr` pipe that ends normally between two captures is still unobserved, because that pipe can be a replay.
