# With `--mtu`, each full unmerged packet could be an unknown loss

- **Found by:** an independent tester (a model). It is a regression against 0.4.0.
- **Symptom:** About 6,800 losses for an exact count of 10 MB, from a host with checksum offload that announced a smaller MSS than it sent.
- **Cause:** Such a packet may be two merged segments of the sender's own size. Only a multiple of at least two of the receiver's ended that doubt.
- **Fix:** One full segment without PSH does too. TCP chose its size, whereas the last packet of a write has the application's.
- **Test:** `test_full_segments_show_that_a_sender_exceeds_its_own_size`.
- **Cost:** None. A sender whose packets all have PSH and exceed its own size still gets the losses.
