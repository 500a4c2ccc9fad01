# A file that was collected between two live collectors hid their gap

- **Found by:** an independent tester (a model).
- **Symptom:** 8,000 packets of 8 s were missing, with 0.24 s of unobserved time.
- **Cause:** The gap was measured from the feed's last packet, even that of a named file, before which nothing is stated.
- **Fix:** Streams and followers state all time since the last continuous input that no capture covers. The time at which a `.hdr` file was read covers nothing.
- **Tests:** `test_named_file_does_not_hide_the_gap_between_two_pipes`.
- **Cost:** The pauses between files that a follower of 0.4.0 has collected are stated once by a live successor.
