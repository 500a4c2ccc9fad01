# `follow` could not pass a lost window, or one without lengths

- Found by: an independent tester (a model).
- Showed as: The cursor of a 410 was the one that had failed. With `weight=bytes`, one window gave 400 to its whole page, without a cursor.
- Cause: One refused window failed the page, and the cursor skipped only windows that intersect a lost range.
- Fix: A page ends before its first refused window, and the refusal's cursor always skips that window.
- Tests: test_follow.py: test_cursor_of_each_refusal_continues_after_an_accepted_loss, test_window_without_lengths_has_a_cursor_that_continues.
- Cost: Up to 8 further attempts for the page that has such a window.
