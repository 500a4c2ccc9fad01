# A long range wrapped a service's packets at 2^32

Found by an independent tester (a model).

- **Symptom.** A service of 4,299,161,600 packets had 4,194,304, and each wrap added a byte to the totals.
- **Cause.** A marginal has 32 bits for packets, but a range job gives a link's whole volume to one layer.
- **Fix.** A marginal ends before 2^32 packets, and the sums of marginals have 64 bits. The encoder refuses such an entry instead of truncating it.
- **Tests.** `VolumeRankingTest.TotalsOfOneVolumeCanExceed32Bits`.
- **Cost.** None measured.
