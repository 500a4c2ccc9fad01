# A paused follower stated no loss for a compressed ring

- **Found by:** an independent tester (a model).
- **Symptom:** 72,368 of 125,000 packets from `tcpdump -C -W -z`, and no stated loss.
- **Cause:** Any file with the same stem counted as a copy of a removed one, also the next capture of a reused name. The listing made the same mistake with an uncompressed file without packets.
- **Fix:** The watcher orders files by creation. A newer uncompressed file is only presumed to be decompressed from a removed one: not if it is empty or has a writer, and no longer once it is compressed. An overwritten compressed file counts as removed. In the listing, only a compressed file can be a copy without a timestamp.
- **Tests:** `test_overwritten_files_of_a_compressed_ring_are_losses`, `test_file_without_packets_is_no_copy_of_a_deleted_one`.
- **Cost:** A file that is uploaded, decompressed and compressed again between two listings is a false loss, because its events are those of a ring.
