# Commands waited 3 s for a paused node, and 90 s within a body

- Found by: an independent tester (a model).
- Showed as: `trafmat reveal` took 3 s, and a node that paused within a response failed the command.
- Cause: Only the first attempt of a GET had the short probe, and no probe ran during a body.
- Fix: Probes have 0.5 s for every method, doubled after each failure up to 3 s, and also run during a body that can be requested again.
- Tests: test_command_errors.py: test_command_leaves_a_node_that_pauses_within_a_body.
- Cost: Two probes per second during a long GET. A pause after a POST or PUT was sent still takes up to 6 s, because a repeat adds an audit record or an upload.
