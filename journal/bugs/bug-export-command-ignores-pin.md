# The console's export command ignored the pin of an open time range

- Found by: us, when we fixed [the pin](bug-console-pin-of-open-range.md).
- Showed as: The page showed 1,000 packets, and its command exported 3,000.
- Cause: The command had only the two times, because `sequence_end` was the one parameter of the API without an option.
- Fix: Every command with a selector has `--sequence-end`, and the console gives it for an open range.
- Tests: test_view_changes.py: test_pin_of_an_open_range_keeps_its_total runs the command.
- Cost: None in speed or format. A `trafmat` of 0.4.0 refuses the option.
