# A restart appended files whose cursors had expired

- Found by: an independent tester (a model).
- Showed as: 16,000 old packets were appended as current traffic.
- Cause: The leader did not say that cursors were missing, so no cursor meant new.
- Fix: The leader returns `omitted_inputs_time`. Each cursor has the greatest timestamp of all earlier captures, and the change time of the directory listing. An unchanged file that sorts before a listed one is left out. Any other capture that is older than an omitted one is refused, or stated as a loss under `--follow`.
- Tests: tests/capture/input_resumer_test.cc: CaptureWhoseCursorHasExpiredIsRefused. The rule for unchanged files is shown only by the tester's script, which needs 400 million packets.
- Cost: An old capture that the feed never had needs `--replay` once cursors are omitted. After an upgrade, expired files count as unknown losses if the follower has not yet sent a newer file.
