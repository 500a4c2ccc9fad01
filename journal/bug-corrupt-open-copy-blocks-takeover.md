# A corrupt open copy on a nearly full disk blocks a takeover (open)

- **Found by** an independent tester (a model). It is a regression of [the atomic replacement](bug-repair-deleted-copy-before-restoring.md).
- **Symptom:** two nodes crashed, one open copy was corrupt, and its disk had less free space, including the reserve, than the segment. The feed got 503
  until space was freed, with `no node accepts a second copy`, which did not mention space. No data was lost.
- **Cause:** a takeover replaces a corrupt copy by a second file, and it discarded the errors of its transfers.
- **Partial fix:** the refusal includes the errors of the first three transfers, such as `No space left on device`, with node and file.
- **Rejected by reading, not tried:** deleting the copy first, as repair does. Deletions in interrupted takeovers caused the earlier bug (read errors, seed 60591).
  Replicas also report their space without the reserve, so a takeover would delete copies whose second file fits. A fix should delete only after
  a replacement has failed for lack of space, and needs a simulated disk whose reserve can run out.
- **Test:** `test_corrupt_open_copy_on_a_full_disk_allows_a_takeover` is expected to fail. A refusal that does not name the lack of space is an unexpected failure.
- **Cost:** none.
