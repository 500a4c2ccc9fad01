# Collected IPFIX records are stated as lost after their template's file is deleted

- Found by an independent tester (a model).
- Symptom: Each restart adds a false loss.
- Cause: The decoder reports the records before the first template after the range that is skipped.
- Fix: The cursor has the count and a keyed digest of the capture's records, and the decoder's backlog (`SampleResumer`). A file with those records resumes after them, and discards its own losses and held samples up to there. This also keeps a stated gap from cancelling a new one (`test_stated_gap_does_not_cancel_a_gap_in_a_grown_file`).
- Test: `test_ipfix_states_no_loss_after_the_file_with_its_template_is_deleted` in `tests/system/test_sample_resumption.py`, an expected failure before the fix.
- Cost: A cursor of samples grows by up to 1,114 bytes. One hash per record and one lookup per sample; speed was not measured.
