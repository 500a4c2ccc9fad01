# Rows follow the marker of an interrupted export

- **Found by** an independent tester (a model).
- **Symptom:** after SIGTERM to an `export` whose pipe was full, 12 KiB of rows followed `trafmat: the export is incomplete` in 19 of 20 runs. The exit status was correct.
- **Cause, from reading the code:** the signal is handled on another thread than the writer. Neither `dup2()` nor `close()` ends a `write()` that already blocks.
- **Open.** No fix was tried: the source of 0.3.0 was frozen first.
- **Expected to fail** with `TRAFMAT_SLOW_TESTS=1`: `test_marker_is_the_last_line_of_an_interrupted_export`.
