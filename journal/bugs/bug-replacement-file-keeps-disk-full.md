# The repair of a corrupt copy filled a nearly full disk

- **Found by** an independent tester (a model). It is a regression of [the atomic replacement](bug-repair-deleted-copy-before-restoring.md).
- **Symptoms:** after one bit flip in a segment that was larger than the disk's usable space, the `.replacement` file took that space and stayed. The copy
  stayed corrupt, no other node was `safe_to_stop`, and a cluster of two nodes refused batches with `disk_full`.
- **Cause:** a transfer always wrote a second file, whether or not it could fit. The replica of the full disk then refused each further chunk before it
  reached the store, which would have discarded the file.
- **Fix:** the store refuses the chunk and discards the file. If less than twice the segment's size is usable, a repair reads every record from the
  complete copies that the chain lists, and only then deletes and restores the corrupt copy. A disk that is already full may refuse the new copy, so it
  requires two such copies. A takeover never deletes a copy.
- **Tests:** `SegmentWriterTest.CorruptCopyIsRemovedOnlyWithoutSpaceAndAfterReadingCompleteCopies`,
  `ReplicaTest.ReplacementReachesAFullDiskSoThatItsFileIsDiscarded`. The simulated disk now refuses a replacement while it is full.
- **Cost:** on a nearly full disk, the intact records of the corrupt copy have one copy fewer until it is restored, as in 0.2.0. Without enough complete
  copies, the corrupt copy is kept, and each attempt takes the usable space until it fails and discards its file.
