# `shred -u` of a collected .hdr file adds packets (partly fixed)

**Found by** an independent tester (a model). Shredding five collected files of 2.7 MB beside a follower gave false losses in 4 of 4 runs, and false packets in one. Release 0.2.0 adds packets too.

**Cause.** Random bytes parse as `.hdr` records, so `has_no_input_format` was false and the follower read them.

**Fix.** An uncompressed `.hdr` file that overwrites a collected one is in no input format if a third of its first records have an undefined status. It is not read while its writer has it open, and its deletion is no loss. The tester's script then passed 3 of 3 runs with the default three passes, and 1 of 2 with 300.

**Cost.** Real records with that many undefined statuses, written over a collected file, wait for the writer to close it, and their deletion before that is not stated. No format changes.

**Test.** `test_shredded_hdr_file_adds_no_packets_and_no_loss` gave 9 extra packets and 3 losses without the fix.

**Open.** A shredded file that remains is read, because any bytes are valid records: `test_shredded_hdr_file_that_remains_adds_no_packets` is an expected failure. The file that is being followed is not exempt either. The cause of the failure with 300 passes is unconfirmed: a listing may see the new modification time with the old content, after which the file no longer counts as collected. These two cases have no test.
