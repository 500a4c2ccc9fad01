# A corrupt open copy on a nearly full disk blocked a takeover

- **Found by** an independent tester (a model). It is a regression of [the atomic replacement](bug-repair-deleted-copy-before-restoring.md).
- **Symptom:** two nodes crashed, one open copy was corrupt, and its disk had less free space, including the reserve, than the segment. The feed got 503
  until space was freed, with `no node accepts a second copy`, which did not mention space. No data was lost.
- **Cause:** a takeover replaces a corrupt copy by a second file, and it discarded the errors of its transfers.
- **Fix:** once the disk has refused the second file, the takeover reads every record from a complete member, and then deletes and restores the copy. It never
  deletes first, which caused the earlier bug, and a forced takeover deletes nothing. The deleted file then held its space as a spare file for 30 s, so a write
  that finds no space now expires the spare files. A refusal includes the errors of the first three transfers.
- **Tests:** `test_corrupt_open_copy_on_a_full_disk_allows_a_takeover`, `CorruptCopyTest.TakeoverRemovesItOnlyIfTheSecondFileDoesNotFit`. The simulated disk's
  reserve never runs out, so the simulation does not reach this case.
- **Cost:** on such a disk, the corrupt copy's intact records have one copy until the takeover ends, as in 0.2.0.
