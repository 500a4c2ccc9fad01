# A follower of many sFlow captures restarts slowly (open)

- Found by: an independent tester (a model). It is a regression since 0.2.0.
- Symptom: with 720 collected captures of 100 switches, a restarted `--follow` took 92 to 113 s of CPU time; 0.2.0 took 1 s.
- Cause: each file fetches and indexes up to 1,024 cursors, and decompressed the exporter states of all of them.
- Attempt: a cursor's states are now decompressed at their first use. That case takes 42 s, and one of 300 captures 9 s instead of 20
  (one run each). Fetching and indexing the cursors per file remain, and so does decoding each file again.
- Test: none for the speedup. `test_follower_of_4000_sample_captures_resumes_within_10_seconds` is the known issue's test.
- Cost: none.
