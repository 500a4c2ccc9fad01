# Rows follow the marker of an interrupted export

- **Found by** an independent tester (a model).
- **Symptom:** after SIGTERM to an `export` whose pipe was full, 12 KiB of rows followed `trafmat: the export is incomplete` in 19 of 20 runs. The exit status was correct.
- **Cause, from reading the code:** the signal is handled on another thread than the writer. Neither `dup2()` nor `close()` ends a `write()` that already blocks.
- **Fix (0.4.0):** the handler forwards the signal to the thread that is in `write()`, which ends that call, and no thread starts another.
  It replaces the `dup2()` of the descriptor, which only stopped later calls. A flag that the writer polls would not end a blocked call.
- **Test:** `test_marker_is_the_last_line_of_an_interrupted_export`.
