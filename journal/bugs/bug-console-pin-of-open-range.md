# The pin of an open time range changed

- Found by: an independent tester (a model).
- Showed as: A pinned total of 1,000 was 3,000 after a reload.
- Cause: A pin had only the two times. Moving `to` to the last frame is not enough, because another feed can still commit an earlier one.
- Fix: A time range takes `sequence_end`, each feed's end in an earlier answer, and the pin of an open range has it.
- Tests: test_view_changes.py: test_pin_of_an_open_range_keeps_its_total.
- Cost: One more parameter, which a node of 0.4.0 refuses.
