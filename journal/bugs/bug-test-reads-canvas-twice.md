# A console test failed whenever it read its chart twice

- **Found by** the full CI run on the release's last commit.
- **Symptom.** `test_chart_draws_no_line_through_an_outage_and_marks_silent_feeds` passed, and then failed the check that the browser's log is empty.
- **Cause.** It polls the chart's pixels. If the first read came too early, Chromium logged a performance warning at the second `getImageData` of that canvas.
- **Fix.** Each read uses a new copy of the canvas. The assertions and the check of the log are unchanged.
- **Test.** With four reads per poll, the former code failed, and the new one passed.
- **Cost.** None: only the test changed.
