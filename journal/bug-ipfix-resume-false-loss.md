# Collected IPFIX records are stated as lost after their template's file is deleted

- Found by an independent tester (a model).
- Symptom: Each restart adds a false loss.
- Cause: The decoder reports the records before the first template after the range that is skipped.
- Open. No fix was attempted, for lack of time.
- Test: `test_ipfix_states_no_loss_after_the_file_with_its_template_is_deleted` in `tests/known_issues`, which is expected to fail.
