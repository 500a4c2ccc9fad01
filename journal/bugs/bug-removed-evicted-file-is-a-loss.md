# A restarted follower stated a loss for old files that it had collected

Found by an independent tester (a model), with a ring of 4,500 files: 112 and 146 false losses, and exact counts.

- **Cause.** For a file that was removed before the first pass reached it, the follower asked only the ledger's 4,096 entries, and not its marks of evicted files.
- **Fix.** A mark of the listed version proves that the feed has the file. The tester's script then stated no loss for that ring.
- **Test.** `DirectoryTrackerTest.RemovalOfAnEvictedFileIsALossOnlyIfItHasChanged`.
- **Limit.** The ledger has marks of the last 65,536 evicted inputs.
