# A compressed copy of an archived capture is a false loss (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `unknown_losses` is 1, with a correct packet count, after either hook runs on a collected `a.pcap` between two listings:
  1. `mv a.pcap ..; gzip -c ../a.pcap > a.pcap.gz; mv a.pcap.gz ..`, also if the copy is moved in. Release 0.2.0 states no loss.
  2. `gzip -k a.pcap; mv a.pcap ..; rm a.pcap.gz`.
- **Cause:** the first is a regression of the [fix for a silent loss](bug-archived-reused-name-silent-loss.md):
  `is_copy_of_listed_file` accepts only an original that was moved after the copy's creation. The second predates that fix;
  its cause was not examined.
- **Change:** no fix was attempted before the release. The first hook's inotify events equal those of a new, unread
  `a.pcap.gz`, and a revert would restore the silent loss.
- **Test:** the expected failure `test_compressed_copy_of_an_archived_capture_is_no_loss`.
