# Spill files consumed `disk_reserve`

Found by an independent tester (a model). On full disks, a rebuild spilled until no byte was free. No segment could then be
created after a restart, and even small queries got 503.

- **Cause.** `SpillDirectory` wrote until `ENOSPC`.
- **Fix.** A spill fails unless half of the reserve stays free. The layer is then dropped, and scanned again on demand.
- **Test.** `SpillReserveTest.SpillsLeaveHalfOfTheDiskReserve`, which needs root.
- **Cost.** One `fstatvfs` per write. Spill files still do not count toward `disk_quota`.
