# A node of 256 MiB reached 283 MiB under faults

- **Found by** the promise check at `54f5b81`: `--random-faults 40 --seed 12 --scans --set memory_limit=256MiB`, on 8 shared cores. One run; every other promise held.
- **Symptom:** `bounded_memory` was violated once, on one node, with `peak_bytes=297009152`.
- **Cause:** not examined.
- **Fix:** none yet.
- **Test:** `test_small_nodes_stay_within_their_memory_limit_under_faults`, expected to fail.
