# A restarting node exceeded its memory limit

Found by an independent tester (a model).

- **Symptom.** Nodes of 256 MiB reached 450 MiB before they served.
- **Cause.** Sixteen threads each read a whole payload of an open segment to verify it.
- **Fix.** They verify it in parts of 512 KiB.
- **Tests.** `test_restart_with_large_open_frames_stays_within_the_smallest_memory_limit`.
- **Cost.** A large payload takes more reads at a start.
