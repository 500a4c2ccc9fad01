# An exchange of bytes took memory by their value

Found by an independent tester (a model), in the new exchange of volumes. No release had it.

- **Symptom.** One link with 2^51 bytes took a node of 256 MiB to 1,466 MiB.
- **Cause.** A total was split into entries of less than 2^27.
- **Fix.** For bytes, an entry's unused degree holds 14 further bits.
- **Tests.** `AllocationTest.ExchangeOfLargeByteTotalsAllocatesWhatItReserves`, `ClusterVolumeTest`.
- **Cost.** None known.
