# Ingest of a port scan took twice the memory limit

Found by an independent tester (a model).

- **Symptom.** Nodes of 192 MiB reached 477 MiB without a query.
- **Cause.** Merges and transfers were admitted, reserved and divided by links, and ignored the volume.
- **Fix.** They count its entries and bytes, and can divide a link. A merge that saves little, or exceeds a message, is skipped. See [the design](../attacks-with-ports.md).
- **Tests.** `VolumeTest.JobsAreBoundedByEntriesAndDivideALink`, `CompactorTest.PortScanIsMergedOnlyIfItRepeats`, `AllocationTest`.
- **Cost.** Layers with volumes reach the size limits of merges and fetches sooner, so small nodes keep more layers and scan the log more often after a move.
