# An archived capture with a reused name was lost silently

- **Found by** an independent tester (a model).
- **Symptom:** between two listings, a collected `a.pcap` was moved out, and a new `a.pcap` was compressed and moved out. No loss was stated (`archived_reused_name_silent_loss`).
- **Cause:** the [fix for archived copies](bug-archive-hook-false-loss.md) accepted an original that had left before the compressed file was created.
- **Fix:** a moved original counts only if it was moved after that creation.
- **Test:** `test_archived_capture_with_the_name_of_an_archived_one_is_a_loss`, which fails without the fix.
- **Cost:** a [false loss](bug-copy_after_archiving_false_loss.md) for a copy that is created after its original was moved.
- **Open:** `gzip -c other.pcap > a.pcap.gz; mv a.pcap.gz ..; rm a.pcap` between two listings still states no loss, because only the names are compared. No fix was tried for that trigger. `test_archived_capture_with_the_stem_of_a_collected_one_is_a_loss` is expected to fail with `TRAFMAT_SLOW_TESTS=1`.
