# The console's marks of missing feeds were absent or false

- Found by: an independent tester (a model).
- Showed as: A history point without a feed was drawn as complete. A pin kept "no sealed window" at a lower level, where the feed had one.
- Cause: The chart ignored `missing_feeds`, and a change of level kept the pin's marks.
- Fix: Such a point is hollow. At a lower level the mark is "not in the pin".
- Tests: test_view_changes.py: test_history_point_without_a_feed_is_hollow, test_pin_at_a_lower_level_names_no_sealed_feed_as_missing.
- Cost: None.
