# The whole run of the first `.hdr` pipe after a capture was unobserved time

- **Found by:** an independent tester (a model). It is a regression of 958b873f.
- **Symptom:** After a pcap pipe and a stopped `.hdr` pipe, the next pipe stated 7.8 s for a gap of under 1.2 s. If that one was a `.hdr` pipe that ended normally, a later pcap pipe stated the same time again.
- **Cause:** `measure_uncovered_time()` ignored the stopped pipe's period, and did not know that the `.hdr` pipe after an interrupted pipe states its gap.
- **Fix:** That period is covered time, and the measure begins no earlier than such a successor.
- **Test:** `test_period_of_a_stopped_hdr_pipe_is_observed`.
- **Cost:** A replay through a `.hdr` pipe that is stopped counts as observed time. No format changes, and the measure still takes one sort of the ledger's entries for each input.
  A pipe that ends normally [was corrected later](bug-ended-hdr-pipe-unobserved.md).
