# Compressing an old sample capture reset the decoder

- Found by an independent tester (a model).
- Symptom: After `gzip` of a followed capture older than the last eight, a real gap was not stated, and intact IPFIX had a false loss.
- Cause: `SampleHistory` took the second read for a new stream, which replaced the current one.
- Fix: It remembers the key hashes of 262,144 older captures, and reads those again in a separate history. Not checked: the refusal of such a copy if its first records need an earlier file's rate.
- Test: `test_second_read_of_an_old_capture_keeps_the_templates` in `tests/system/test_sample_rotations.py`, which fails without the fix.
- Cost: Up to 2 MiB of hashes, which are searched once per file. Speed was not measured.
