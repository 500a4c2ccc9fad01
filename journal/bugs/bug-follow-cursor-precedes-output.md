# `follow --cursor-file` could save its cursor before its output was on disk

- Found by: an independent tester (a model), by reading.
- Showed as: A trace had no `fdatasync` of the redirected output before the cursor's rename, so a power loss could omit lines.
- Cause: Only the cursor was synchronized.
- Fix: The output is synchronized first.
- Tests: test_follow.py: test_command_synchronizes_its_output_before_its_cursor.
- Cost: One `fdatasync` per saved cursor.
